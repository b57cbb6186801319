"""The channel's options, with a gRPC server behind a link that has a long queue."""

import asyncio
import contextlib
import unittest
from unittest import mock

import grpc

from driftproof import _door, _silence

SIZE, RATE = 800_000, 100_000  # bytes, and bytes a second


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with contextlib.closing(sink), contextlib.suppress(ConnectionError):
        while data := await source.read(RATE // 10):
            sink.write(data)
            await asyncio.sleep(len(data) / RATE)


async def page(_request: bytes, _context: object) -> bytes:
    return bytes(SIZE)


class SlowLinkTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_ping_that_waits_behind_a_page_ends_no_connection(self) -> None:
        methods = {"Page": grpc.unary_unary_rpc_method_handler(page)}
        server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("Test", methods)])
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        self.addAsyncCleanup(server.stop, None)

        async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            replies, requests = await asyncio.open_connection("127.0.0.1", port, limit=SIZE)
            await asyncio.gather(carry(reader, requests), carry(replies, writer))

        link = await asyncio.start_server(relay, "127.0.0.1", 0)
        self.addCleanup(link.close)
        addr = f"127.0.0.1:{link.sockets[0].getsockname()[1]}"
        silence = _silence.Silence(addr, lambda: True)
        async with grpc.aio.insecure_channel(addr, [*_door._OPTIONS, *silence.options]) as channel:
            with mock.patch.object(_silence, "_LIMIT", SIZE / RATE / 3), silence:
                self.assertEqual(len(await channel.unary_unary("/Test/Page")(b"")), SIZE)
