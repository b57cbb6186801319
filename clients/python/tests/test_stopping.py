"""Ways to stop that only Python has. python_test.go makes the pool "exits", with 1 shard."""

import asyncio
import sys
import unittest

import driftproof


class Stopping(unittest.TestCase):
    def test_an_exit_from_a_handler_stores_what_was_sent(self) -> None:
        async def handle(lease: driftproof.Lease) -> None:
            for _ in range(10):
                await lease.send(b"scan")
            sys.exit(3)

        async def work() -> None:
            async with driftproof.Client() as client:
                await client.work("exits", handle)

        async def describe() -> driftproof.ShardInfo:
            async with driftproof.Client() as client:
                return await client.describe("exits/0")

        with self.assertRaises(SystemExit) as ended:
            asyncio.run(work())
        info = asyncio.run(describe())
        self.assertEqual((ended.exception.code, info.next, info.held), (3, 11, False))
