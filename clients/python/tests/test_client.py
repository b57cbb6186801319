"""What is Python's own, beyond the conformance suite. python_test.go runs this against a secure cluster."""

import ast
import asyncio
import contextlib
import inspect
import io
import math
import os
import re
import shutil
import socket
import tempfile
import threading
import time
import unittest
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest import mock

import driftproof


async def until(holds: Callable[[], Awaitable[bool]]) -> None:
    while not await holds():  # noqa: ASYNC110
        await asyncio.sleep(0.02)


class Settings(unittest.TestCase):
    def test_the_package_is_installed_outside_the_checkout(self) -> None:
        self.assertIn("site-packages", driftproof.__file__)
        self.assertTrue(Path(driftproof.__file__).with_name("py.typed").exists())

    def test_the_key_leaves_loopback_only_with_tls_or_consent(self) -> None:
        """Making a client opens no connection."""
        with self.assertRaisesRegex(driftproof.InvalidError, "without TLS"):
            driftproof.Client("door.invalid:7400", key="secret", use_env=False)
        driftproof.Client("door.invalid:7400", key="secret", use_env=False, allow_cleartext_key=True)
        driftproof.Client("door.invalid:7400", key="secret", use_env=False, tls=True)

    def test_bad_settings_name_their_cause(self) -> None:
        cases: dict[str, dict[str, Any]] = {
            "not host:port": {"addrs": "http://localhost:7400"},
            "from 1 to 3600": {"lease": 0.5},
            "holds no PEM": {"ca_file": os.devnull},
            "printable ASCII": {"key": "a\nb"},
        }
        for cause, settings in cases.items():
            with self.assertRaisesRegex(driftproof.InvalidError, cause):
                driftproof.Client(**settings)


class Relay:
    """Leads to the cluster's first door until it is cut. Each way of a connection stops after `most` bytes."""

    def __init__(self, most: float = math.inf) -> None:
        self.most = most
        self.writers: list[asyncio.StreamWriter] = []

    async def start(self) -> str:
        self.server = await asyncio.start_server(self.join, "127.0.0.1", 0)
        return f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    async def join(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            self.writers.append(sink)
            with contextlib.suppress(OSError), contextlib.closing(sink):
                carried = 0
                while data := await source.read(1 << 16):
                    if (carried := carried + len(data)) <= self.most:
                        sink.write(data)

        host, port = os.environ["DRIFTPROOF_ADDR"].split(",")[0].split(":")
        door_reader, door_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(carry(reader, door_writer), carry(door_reader, writer))

    def cut(self) -> None:
        self.server.close()
        for writer in self.writers:
            writer.close()


class OnACluster(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.client = await self.enterAsyncContext(driftproof.Client(lease=30))

    async def data(self, shard: str) -> list[bytes]:
        return [event.data async for event in self.client.read(shard)]

    async def test_a_door_is_dialled_at_its_last_address_while_its_name_server_is_silent(self) -> None:
        addr, silence = os.environ["DRIFTPROOF_ADDR"].split(",")[0].replace("127.0.0.1", "localhost"), threading.Event()
        self.addCleanup(silence.set)
        watch, names = self.client._doors.watch, self.client._doors._directory.names
        await asyncio.wrap_future(names._look_up(addr))

        def hang(*_: object, **__: object) -> None:
            silence.wait()
            raise socket.gaierror

        with mock.patch("socket.getaddrinfo", hang):
            self.assertRegex(await names.next_target(addr)(), r"^ipv[46]:.*127\.0\.0\.1")
            door = watch.open(addr)
            self.assertNotEqual((await door.probe()).name, "DEAD", door.obstacle)
            door.leave()

    async def test_the_manual(self) -> None:
        manual = (Path(__file__).parents[3] / "docs/reference/python.md").read_text()
        worker, *snippets, blocks, group = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
        scope: dict[str, Any] = {"client": self.client}

        async def run(snippet: str) -> None:
            await eval(compile(snippet, "python.md", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), scope)

        exec(worker.replace("asyncio.run(main())", ""), scope)
        working = asyncio.create_task(scope["main"]())

        async def all_stored() -> bool:
            return all([(await self.client.describe(f"scans/{i}")).next == 1001 for i in range(4)])

        await until(all_stored)
        working.cancel()
        await asyncio.wait([working])
        self.assertFalse((await self.client.describe("scans/0")).held)

        with contextlib.redirect_stdout(io.StringIO()) as printed:
            for snippet in snippets:
                await run(snippet)
        self.assertEqual(printed.getvalue(), "1 6\n4 b'b'\n5 b'c'\n" + "".join(f"dock-9 {n}\n" for n in range(1, 6)))

        async def after(partition: int, cursor: bytes) -> AsyncIterator[SimpleNamespace]:
            for n in range(int(cursor or b"0") + 1, 4):
                yield SimpleNamespace(hash=n, data=b"%d of %d" % (n, partition), position=b"%d" % n)
            await asyncio.Event().wait()

        billed: asyncio.Queue[list[driftproof.Event]] = asyncio.Queue()
        scope |= {"source": SimpleNamespace(after=after), "bill": billed.put}
        running = [asyncio.create_task(run(snippet)) for snippet in (blocks, group)]
        seen: set[tuple[str, int, bytes]] = set()
        while len(seen) < 6:
            seen |= {(e.shard, e.seq, e.data) for e in await billed.get()}
        for task in running:
            task.cancel()
        await asyncio.wait(running)
        self.assertEqual(seen, {(f"parcels/{4 * p + n}", 1, b"%d of %d" % (n, p)) for p in (0, 1) for n in (1, 2, 3)})

    async def test_loops_that_never_have_to_wait_still_give_the_event_loop_its_turns(self) -> None:
        lease = await self.client.acquire("turns of the loop")
        await lease.append(*[b""] * 1000)
        events = self.client.read(lease.shard)
        await anext(events)
        steps: dict[str, Callable[[], Awaitable[object]]] = {
            "read": lambda: anext(events),
            "flush": lease.flush,
            "send": lambda: lease.send(b""),
            "save": lambda: lease.send(cursor=b"c"),
        }
        for name, step in steps.items():
            turned = asyncio.Event()
            asyncio.get_running_loop().call_soon(turned.set)
            for _ in range(20):
                time.sleep(0.001)  # noqa: ASYNC251  # a millisecond of the caller's own work
                await step()
            self.assertTrue(turned.is_set(), name)

    async def test_cancelled_work_drains_a_handler_that_waits_on_its_source(self) -> None:
        waiting = asyncio.Event()

        async def handle(lease: driftproof.Lease) -> None:
            async with lease.until_draining():
                waiting.set()
                await asyncio.Event().wait()
            await lease.send(b"last")

        working = asyncio.create_task(self.client.work("one", handle))
        await waiting.wait()
        working.cancel()
        with self.assertRaises(asyncio.CancelledError):
            await working
        self.assertEqual(await self.data("one/0"), [b"last"])
        self.assertFalse((await self.client.describe("one/0")).held)

    async def test_a_cancelled_acquire_leaves_the_queue(self) -> None:
        async with driftproof.Client(lease=30) as other:
            held = await other.acquire("queue")
            for patience in 0, 0.001, 0.1:
                with self.assertRaises(TimeoutError):
                    async with asyncio.timeout(patience):
                        await self.client.acquire("queue")
                with self.assertRaises(driftproof.BusyError):
                    await self.client.acquire("queue", wait=False)
            await held.release()
            self.assertEqual((await other.acquire("queue", wait=False)).token, held.token + 1)

    async def test_tasks_of_one_client_take_turns_at_a_shard(self) -> None:
        async def visit(n: int) -> None:
            async with await self.client.acquire("turns") as lease:
                await lease.send(b"in %d" % n)
                await lease.append(b"out %d" % n)

        await asyncio.gather(*map(visit, range(3)))
        self.assertEqual(await self.data("turns"), [b"%s %d" % (way, n) for n in range(3) for way in (b"in", b"out")])

    async def test_concurrent_appends_keep_their_order_past_the_window(self) -> None:
        lease, events = await self.client.acquire("order"), [b"%d" % n * (n % 3 * 100_000) for n in range(100)]
        self.assertEqual(await asyncio.gather(*map(lease.append, events)), list(range(1, 101)))
        self.assertTrue(await self.data("order") == events)
        self.assertEqual([e.seq async for e in self.client.read("order", last=2)], [99, 100])
        with self.assertRaises(driftproof.InvalidError):
            self.client.read("order", last=0)

    async def test_an_append_that_is_cancelled_while_it_waits_for_room_is_stored(self) -> None:
        async def cancel_behind_a_full_window(shard: str) -> driftproof.Lease:
            lease = await self.client.acquire(shard)
            calls = [asyncio.create_task(lease.send(*[bytes(1 << 20)] * 4)) for _ in range(2)]
            calls.append(asyncio.create_task(lease.append(b"cancelled")))
            await asyncio.sleep(0)
            calls[1].cancel()
            calls[2].cancel()
            await asyncio.wait(calls)
            return lease

        lease = await cancel_behind_a_full_window("cancelled append")
        await lease.send(b"later")
        await lease.flush()
        self.assertEqual((await self.data(lease.shard))[4:], [b"cancelled", b"later"])

        lease = await cancel_behind_a_full_window("cancelled and released")
        await lease.release()
        self.assertEqual((await self.data(lease.shard))[4:], [b"cancelled"])

    async def test_a_flush_covers_the_calls_that_wait_for_room(self) -> None:
        lease = await self.client.acquire("flush behind calls")
        await lease.send(*[bytes(1 << 20)] * 4)
        withdrawn = asyncio.create_task(lease.send(b"withdrawn", cursor=b"c"))
        await asyncio.sleep(0)
        with self.assertRaises(driftproof.NotStoredError):
            await lease.append(b"no cursor")
        withdrawn.cancel()
        await asyncio.wait([withdrawn])
        await lease.send(*[bytes(1 << 20)] * 4)
        sending = asyncio.create_task(lease.send(b"waits"))
        await asyncio.sleep(0)
        self.assertEqual((await lease.flush(), await sending), (10, 9))

    async def test_a_release_reports_a_waiting_append_that_it_refuses(self) -> None:
        for kinds, failures in ("send", 1), ("send flush", 2), ("send append", 3):
            lease = await self.client.acquire(f"released behind {kinds}")
            await lease.send(*[bytes(1 << 20)] * 4)
            calls = [lease.flush() if kind == "flush" else getattr(lease, kind)(b"a") for kind in kinds.split()]
            outcomes = await asyncio.gather(*calls, lease.release(), return_exceptions=True)
            self.assertEqual(sum(isinstance(o, driftproof.NotStoredError) for o in outcomes), failures, outcomes)

    async def test_a_call_that_has_waited_gets_its_own_outcome(self) -> None:
        """The release adds both appends at once. The relay never lets the later one through."""
        relay = Relay(most=6 << 20)
        other = await driftproof.Client(await relay.start(), discover=False, lease=3).connect()
        lease, window = await other.acquire("own outcome"), [bytes(1 << 20)] * 4
        await lease.send(*window)
        calls = [lease.append(window[0]), lease.flush(), lease.append(*window), lease.release()]
        first, flush, last, release = map(asyncio.create_task, calls)
        async with asyncio.timeout(20):
            self.assertEqual((await first, await flush), (5, 6))
        relay.cut()
        with self.assertRaises(driftproof.UnavailableError):
            await other.close()
        for call in last, release:
            with self.assertRaises(driftproof.OutcomeUnknownError):
                await call

    async def test_an_append_after_a_release_is_refused_before_it_can_be_cancelled(self) -> None:
        lease = await self.client.acquire("late append")
        await lease.send(*[bytes(1 << 20)] * 4)
        releasing = asyncio.create_task(lease.release())
        await asyncio.sleep(0)
        with self.assertRaises(driftproof.NotStoredError):
            async with asyncio.timeout(0):
                await lease.append(b"late")
        await releasing

    async def test_an_append_that_is_cancelled_before_its_task_has_run_is_stored(self) -> None:
        lease = await self.client.acquire("never begun")
        for room in True, False:
            if not room:
                await lease.send(*[bytes(1 << 20)] * 4)
            with self.assertRaises(TimeoutError):
                await asyncio.wait_for(lease.append(b"a"), 0)
            self.assertEqual(await lease.flush(), 2 if room else 7)
        from_a_thread = await asyncio.to_thread(lease.append, b"b")
        self.assertEqual(await asyncio.create_task(from_a_thread), 7)

    async def test_a_flush_covers_an_append_that_was_cancelled_just_before(self) -> None:
        lease = await self.client.acquire("just cancelled")
        asyncio.create_task(lease.append(b"a")).cancel()
        self.assertEqual(await lease.flush(), 2)
        asyncio.create_task(lease.append(b"b")).cancel()
        with self.assertRaises(driftproof.NotStoredError):
            await lease.release()

    async def test_a_flush_reports_an_invalid_append_whose_caller_never_heard(self) -> None:
        lease = await self.client.acquire("invalid and cancelled")
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(lease.append(bytes(2 << 20)), 0)
        with self.assertRaisesRegex(driftproof.NotStoredError, "an event is at most"):
            await lease.flush()
        with self.assertRaises(driftproof.NotStoredError):
            await lease.append(b"later")

    async def test_a_publish_that_is_cancelled_before_its_task_has_run_is_stored(self) -> None:
        async with driftproof.Client() as client:
            producer = await client.producer("unheard-inbox")
            with self.assertRaises(TimeoutError):
                await asyncio.wait_for(producer.publish(b"a"), 0)
            asyncio.create_task(producer.publish(b"b")).cancel()
            self.assertEqual(await producer.flush(), 3)
            asyncio.create_task(producer.publish(b"c")).cancel()
        self.assertEqual(await self.data("unheard-inbox/0"), [b"a", b"b", b"c"])

    async def test_a_framework_can_tell_which_calls_to_await(self) -> None:
        for name in driftproof.__all__:
            for method, call in inspect.getmembers(getattr(driftproof, name), inspect.isfunction):
                if method[0] != "_" and str(call.__annotations__.get("return")).startswith("collections.abc.Coroutine"):
                    self.assertTrue(inspect.iscoroutinefunction(call), f"{name}.{method}")
        client = await driftproof.Client().connect()
        producer, lease = await client.producer("arrivals"), await client.acquire("called back")
        callbacks: list[tuple[Any, list[bytes]]]
        callbacks = [(producer.publish, [b"a"]), (lease.append, [b"a"]), (lease.release, []), (client.close, [])]
        for callback, events in callbacks:
            self.assertTrue(inspect.iscoroutinefunction(callback), callback)
            self.assertTrue(inspect.iscoroutine(result := callback(*events)), callback)
            self.assertEqual(inspect.getcoroutinestate(result), inspect.CORO_CREATED)
            await asyncio.create_task(result)
        self.assertEqual((producer.stored, await self.data("called back")), (2, [b"a"]))

    async def test_a_refusal_that_nobody_heard_stops_a_producer(self) -> None:
        producer = await self.client.producer("arrivals")
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(producer.publish(bytes(2 << 20)), 0)
        for call in producer.flush, lambda: producer.send(b"later"):
            with self.assertRaisesRegex(driftproof.InvalidError, "an event is at most"):
                await call()

    async def test_a_close_reports_a_refusal_that_nobody_heard(self) -> None:
        for of_lease in True, False:
            client = await driftproof.Client().connect()
            call = (await client.acquire("unheard")).append if of_lease else (await client.producer("arrivals")).publish
            asyncio.create_task(call(bytes(2 << 20))).cancel()
            with self.assertRaisesRegex(driftproof.DriftproofError, "an event is at most"):
                await client.close()

    async def test_a_release_or_a_close_that_is_cancelled_before_its_task_has_run_goes_on(self) -> None:
        client = await driftproof.Client().connect()
        released, closed = await client.acquire("released unheard"), await client.acquire("closed unheard")
        for lease, call in (released, released.release), (closed, client.close):
            with self.assertRaises(TimeoutError):
                await asyncio.wait_for(call(), 0)
            async with asyncio.timeout(30):
                await (await self.client.acquire(lease.shard)).release()
        await client.close()

    async def test_long_steps_of_many_tasks_cost_no_lease(self) -> None:
        async def work() -> None:
            async for _ in client.read(lease.shard):
                time.sleep(1)  # noqa: ASYNC251 as a page does that is sized to a third of the lease

        async with driftproof.Client(lease=3) as client, await client.acquire("long steps") as lease:
            await lease.append(b"a", b"b", b"c")
            await asyncio.gather(*[work() for _ in range(4)])
            await lease.append(b"still held")

    async def test_another_thread_may_ask_whether_a_lease_is_held(self) -> None:
        asking, overtaken = threading.Event(), threading.Event()

        def clock() -> float:
            now = time.monotonic()
            if threading.current_thread() is not threading.main_thread():
                asking.set()
                overtaken.wait(0.2)  # the event loop's thread may now read a later time
            return now

        async with driftproof.Client(lease=30, clock=clock) as other:
            lease = await other.acquire("threads")
            asked = asyncio.get_running_loop().run_in_executor(None, lambda: lease.held)
            asking.wait()
            self.assertTrue(lease.held)
            overtaken.set()
            self.assertEqual((await asked, lease.held), (True, True))

    async def test_closing_flushes_releases_and_ends_a_follower(self) -> None:
        async with driftproof.Client(lease=30) as other:
            lease, following = await other.acquire("closing"), other.read("closing", follow=True)
            first = asyncio.ensure_future(anext(following))
            await lease.append(b"a")
            self.assertEqual((await first).data, b"a")
            idle = asyncio.ensure_future(anext(other.read("never written", follow=True)))
            await asyncio.sleep(0)
            await lease.send(b"b")
        with self.assertRaises(driftproof.ClosedError):
            await idle
        self.assertEqual(await self.data("closing"), [b"a", b"b"])
        self.assertFalse((await self.client.describe("closing")).held)

    async def test_a_cancellation_wins_over_a_close_that_follows_it(self) -> None:
        async def follow(client: driftproof.Client) -> None:
            async for _ in client.feed("cancelled", follow=True):
                pass

        for turns in range(4):
            async with driftproof.Client() as client:
                await client.acquire("cancelled")
                calls = [asyncio.ensure_future(call) for call in (follow(client), client.acquire("cancelled"))]
                for _ in range(turns):
                    await asyncio.sleep(0)
                for call in calls:
                    call.cancel()
            await asyncio.wait(calls)
            self.assertEqual([call.cancelled() for call in calls], [True, True])

    async def test_closing_ends_an_acquire_in_which_a_handler_waits(self) -> None:
        other, waiting = await driftproof.Client(lease=30).connect(), asyncio.Event()

        async def handle(_: driftproof.Lease) -> None:
            waiting.set()
            with contextlib.suppress(driftproof.ClosedError):
                await other.acquire("held elsewhere")

        async with await self.client.acquire("held elsewhere"):
            working = asyncio.create_task(other.work("one", handle))
            await waiting.wait()
            async with asyncio.timeout(20):
                await other.close()
                await working

    async def test_other_doors_are_discovered(self) -> None:
        relay = Relay()
        async with driftproof.Client(await relay.start(), cluster=self.client.cluster, lease=30) as other:
            lease = await other.acquire("discovery")
            relay.cut()
            self.assertEqual(await lease.append(b"a"), 1)

    async def test_closing_gives_up_when_cut_off(self) -> None:
        relay = Relay()
        other = await driftproof.Client(await relay.start(), discover=False, lease=3).connect()
        lease = await other.acquire("cut off")
        await lease.append(b"a")
        relay.cut()
        await lease.send(b"b")
        with self.assertRaises(driftproof.UnavailableError):
            await other.close()
        with self.assertRaises(driftproof.OutcomeUnknownError) as raised:
            await lease.flush()
        self.assertEqual(raised.exception.seq, 2)

    async def test_only_the_ca_is_trusted_and_its_file_is_read_again(self) -> None:
        ca_file = Path(self.enterContext(tempfile.TemporaryDirectory()), "ca.pem")
        shutil.copy(os.environ["ANOTHER_CA"], ca_file)
        with self.assertRaises(driftproof.UnavailableError):
            await driftproof.Client(ca_file=ca_file, connect_timeout=1).connect()
        other = driftproof.Client(ca_file=ca_file)
        shutil.copy(os.environ["DRIFTPROOF_CA"], ca_file)
        async with other:
            self.assertEqual(other.cluster, self.client.cluster)
