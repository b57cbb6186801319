"""Deals with doors that have stopped reading or drop handshakes, with other servers in their place."""

import asyncio
import contextlib
import unittest

import grpc

from driftproof._directory import Directory
from driftproof._door import SERVICE, Door
from driftproof._errors import NoAnswerError
from driftproof._outbox import Outbox
from driftproof._settings import Access
from driftproof._tasks import Tasks
from driftproof.v1 import driftproof_pb2 as pb


class LeavingTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_write_that_waits_is_not_taken_for_a_cancelled_task(self) -> None:
        opened = asyncio.Event()

        async def read_nothing(_requests: object, _context: object) -> None:
            opened.set()
            await asyncio.Event().wait()

        methods = {"AppendStream": grpc.stream_stream_rpc_method_handler(read_nothing)}
        server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler(SERVICE.strip("/"), methods)])
        addr = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        await server.start()
        self.addAsyncCleanup(server.stop, None)
        closing, access = Tasks(), Access([addr], "", "", False, False, "", "")
        door = Door(addr, Directory(access, False), closing, False, lambda _: contextlib.nullcontext())
        self.addAsyncCleanup(closing.wait)

        async with door.append_stream(pb.Session(), lambda: None) as stream:
            await opened.wait()
            outbox, beyond_any_window = Outbox(1, 1, 1, lambda: None), 32 << 20
            outbox.add((bytes(beyond_any_window),), None, b"", beyond_any_window)
            writing = asyncio.create_task(stream.send([outbox.take(0)], beyond_any_window))
            await asyncio.sleep(0)
            door.leave()
            await asyncio.wait([writing], timeout=20)
        self.assertFalse(writing.cancelled())
        self.assertIsInstance(writing.exception(), NoAnswerError)

    async def test_a_door_that_drops_a_handshake_gets_no_other_until_it_answers(self) -> None:
        dials: list[bytes] = []

        async def drop_frames(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                dials.append(first := await reader.read(1))
                if first == b"P":  # which begins HTTP/2
                    await reader.read()

        server = await asyncio.start_server(drop_frames, "127.0.0.1", 0)
        self.addCleanup(server.close)
        addr = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        closing, directory = Tasks(), Directory(Access([addr], "", "", False, False, "", ""), False)
        directory.servers = {addr}
        door = Door(addr, directory, closing, False, lambda _: contextlib.nullcontext())
        probe = closing.start(door.probe())
        self.addAsyncCleanup(closing.wait)
        with contextlib.ExitStack() as ending, self.assertRaises(TimeoutError):
            ending.callback(door.leave)
            async with asyncio.timeout(1), door.append_stream(pb.Session(), lambda: None):
                await probe
        self.assertLessEqual(len(dials), 2)
