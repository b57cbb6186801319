"""Ends a connection that brings no byte while calls wait on it, and keeps one that is only slow.

gRPC cannot do that: it shows no bytes, and its limit on a ping ignores those that the answer waits behind. So this asks
the kernel. See journal/names-and-connections.md.
"""

import asyncio
import contextlib
import functools
import itertools
import os
import socket
import stat
import struct
import sys
from collections.abc import Callable, Iterator

from ._tasks import now

_PING_AFTER, _LIMIT = 5.0, 10.0
_LAST_DATA_IN_TCP_INFO = struct.Struct("52xI")
_serials = itertools.count()


def _quiet_for(connection: socket.socket) -> float:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_IN_TCP_INFO.size)
    return float(_LAST_DATA_IN_TCP_INFO.unpack(info)[0] / 1000)


@functools.cache
def _kernel_tells() -> bool:
    """Only Linux itself does, and not a sandbox that imitates it."""
    with contextlib.suppress(OSError, struct.error), socket.socket() as unused:
        return sys.platform == "linux" and os.path.isdir("/proc/self/fd") and _quiet_for(unused) > 0
    return False


def _sockets() -> Iterator[socket.socket]:
    """Yield a copy of each of the process's sockets. Closing a copy of a file would drop the program's locks on it."""
    for fd in map(int, os.listdir("/proc/self/fd")):
        try:
            if not stat.S_ISSOCK(os.fstat(fd).st_mode):
                continue
            # With this type, Python leaves the socket's blocking mode as it is.
            copy = socket.socket(socket.AF_INET6, socket.SOCK_STREAM | socket.SOCK_NONBLOCK, 0, os.dup(fd))
        except OSError:
            continue
        with copy:
            yield copy


class Silence:
    """Watches one channel, which must have these options. Enter it for each wait for an answer."""

    def __init__(self, addr: str, is_connected: Callable[[], bool]) -> None:
        self._port, self._is_connected = addr.rpartition(":")[2], is_connected
        # gRPC makes this its socket's TCP_USER_TIMEOUT, by which the socket can be found.
        self._mark = 5000 + next(_serials) % 2000
        self.options = [
            ("grpc.keepalive_time_ms", int(1000 * _PING_AFTER)),  # so a sound connection is never quiet for long
            ("grpc.keepalive_timeout_ms", self._mark),
            ("grpc.http2.max_pings_without_data", 0),
            ("grpc.http2.ping_timeout_ms", 86_400_000 if _kernel_tells() else 60_000),
        ]
        self._waiting, self._since = 0, 0.0
        self._timer: asyncio.TimerHandle | None = None

    def __enter__(self) -> None:
        if not self._waiting:
            self._since = now()
        self._waiting += 1
        if not self._timer and _kernel_tells():
            self._timer = asyncio.get_running_loop().call_later(_LIMIT, self._look)

    def __exit__(self, failure: object, *_: object) -> None:
        self._waiting -= 1
        if not failure:
            self._since = now()

    def _look(self) -> None:
        self._timer = None
        if self._waiting:
            if (quiet := now() - self._since) >= _LIMIT:
                quiet = self._end_if_silent() if self._is_connected() else 0
            self._timer = asyncio.get_running_loop().call_later(_LIMIT - quiet, self._look)

    def _end_if_silent(self) -> float:
        """Return for how long the connection has been quiet, if it is kept. gRPC fails its calls, and dials again."""
        kept = 0.0
        with contextlib.suppress(OSError):  # with no file to spare, it looks again later
            for each in _sockets():
                with contextlib.suppress(OSError):  # it is of another kind, or not connected
                    marked = each.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == self._mark
                    if not marked or str(each.getpeername()[1]) != self._port:
                        continue
                    if (quiet := _quiet_for(each)) < _LIMIT:
                        kept = max(kept, quiet)
                    else:
                        each.shutdown(socket.SHUT_RDWR)
        return kept
