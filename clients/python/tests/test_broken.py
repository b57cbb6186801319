"""A task of the client fails, as for lack of memory. python_test.go runs this against a cluster."""

import asyncio
import contextlib
import unittest
from unittest import mock

import driftproof
from driftproof._door import AppendStream
from driftproof._frame_route import FrameStream
from driftproof._watch import Watch


class Broken(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.enterContext(mock.patch("driftproof._tasks.log.handle"))
        self.client = await driftproof.Client(lease=30).connect()

    async def asyncTearDown(self) -> None:
        with contextlib.suppress(driftproof.DriftproofError):
            await self.client.close()

    async def test_a_sender_that_fails_ends_the_lease(self) -> None:
        lease = await self.client.acquire("broken-sender")
        for stream in AppendStream, FrameStream:
            self.enterContext(mock.patch.object(stream, "send", side_effect=MemoryError))
        with self.assertRaisesRegex(driftproof.AppendError, "MemoryError"):
            await asyncio.wait_for(lease.append(b"a"), 60)
        self.assertFalse(lease.held)

    async def test_a_session_ends_if_the_program_cancels_its_tasks(self) -> None:
        before = asyncio.all_tasks()
        lease = await self.client.acquire("cancelled")
        for task in asyncio.all_tasks() - before:
            task.cancel()
        await asyncio.wait_for(lease.wait_draining(), 20)

    async def test_a_search_for_a_door_that_fails_begins_again(self) -> None:
        watch, again = self.client._doors.watch, asyncio.Event()

        async def search(*_: object) -> None:
            if patched.call_count == 1:
                raise OSError("too many open files")
            again.set()

        with mock.patch.object(Watch, "_search", side_effect=search) as patched:
            watch.stuck(await watch.door(), "a test")
            await asyncio.wait_for(again.wait(), 20)
