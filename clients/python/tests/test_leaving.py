"""Leaves a door that has stopped reading, with a gRPC server in its place."""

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
