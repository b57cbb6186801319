"""Forked children. Each test runs a program of its own, since it changes the process's handlers of signals."""

import subprocess
import sys
import unittest

PROGRAM = """
import asyncio, driftproof, gc, multiprocessing, time

async def connect():
    try:
        async with driftproof.Client(connect_timeout=20):
            pass
    except driftproof.DriftproofError as error:
        print(error, flush=True)

def in_child(work, stop):
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    if stop:
        child.terminate()
    child.join(30)
    print(child.exitcode, flush=True)
    child.kill()

async def terminate():
    stop = driftproof.stop_on_signals()
    await asyncio.to_thread(in_child, lambda: time.sleep(20), True)
    print(stop.is_set())
"""


def run(code: str) -> str:
    return subprocess.run([sys.executable, "-c", PROGRAM + code], stdout=subprocess.PIPE, text=True, check=True).stdout


class Forks(unittest.TestCase):
    def test_a_child_can_be_terminated_without_its_parent(self) -> None:
        self.assertEqual(run("asyncio.run(terminate())"), "-15\nFalse\n")

    def test_a_child_connects_or_is_told_why_not(self) -> None:
        child = "in_child(lambda: asyncio.run(connect()), False)\n"
        self.assertRegex(run(child + "asyncio.run(connect())\n" + child), r"^0\nthis process was forked.*\n0\n$")

    def test_a_child_does_not_hang_on_a_closed_client_of_its_parent(self) -> None:
        self.assertEqual(run("gc.disable()\nasyncio.run(connect())\nin_child(gc.collect, False)"), "0\n")
