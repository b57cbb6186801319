"""The look at a door's certificate must not be what holds a worker up."""

import asyncio
import socket
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from driftproof._names import Names
from driftproof._revoked import Revoked


class RevokedTest(unittest.IsolatedAsyncioTestCase):
    async def test_it_passes_a_silent_address_while_the_threads_are_busy(self) -> None:
        reached, free, loop = asyncio.Event(), threading.Event(), asyncio.get_running_loop()

        def answer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            writers.append(writer)  # the first stays silent
            if len(writers) > 1:
                reached.set()

        writers: list[asyncio.StreamWriter] = []
        server = await asyncio.start_server(answer, "127.0.0.1", 0)
        at = server.sockets[0].getsockname()
        loop.set_default_executor(ThreadPoolExecutor(1))
        busy = loop.run_in_executor(None, free.wait)
        with mock.patch("socket.getaddrinfo", return_value=2 * [(socket.AF_INET, socket.SOCK_STREAM, 0, "", at)]):
            look = asyncio.create_task(Revoked(lambda: None, Names()).holder_at(f"doors.test:{at[1]}"))
            try:
                await asyncio.wait_for(reached.wait(), 15)
            finally:
                free.set()
                look.cancel()
                server.close()
                for writer in writers:
                    writer.close()
                await asyncio.gather(busy, look, return_exceptions=True)
