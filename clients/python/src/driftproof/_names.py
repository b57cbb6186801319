"""Gives each address of a name its turn, and keeps a slow name server from holding up a change of door."""

import asyncio
import contextlib
import re
import socket
import ssl
import threading
from collections import defaultdict
from collections.abc import AsyncIterator
from concurrent.futures import Future

from ._tasks import Tasks

_NUMERIC = re.compile(r"([0-9.]+|\[.*]):[0-9]+")
_FRESH_WAIT = 0.05  # a sound name server is quicker, so a door that has moved is found at the first try
NEXT_IP_AFTER = 0.1


def _take_turn(ips: list[str], had: list[str]) -> str:
    """Choose the address that has waited longest, in whatever order the name server answers."""
    first = min(ips, key=lambda ip: had.index(ip) if ip in had else -1)
    had[:] = *(ip for ip in had if ip != first and ip in ips), first
    return first


def _beginning_at(first: str, ips: list[str]) -> list[str]:
    return sorted(ips, key=lambda ip: ip != first)


def host_of(addr: str) -> str:
    return addr.rpartition(":")[0].strip("[]").rstrip(".")


@contextlib.asynccontextmanager
async def connect(
    addr: str, ips: list[str], context: ssl.SSLContext | None = None
) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    """Like gRPC, try a name's next address while the last is silent."""
    host, port, dials = host_of(addr), int(addr.rpartition(":")[2]), Tasks()
    failure: OSError = socket.gaierror(f"cannot look up {host}")
    made: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def dial(ip: str, delay: float) -> None:
        nonlocal failure
        await asyncio.sleep(delay)
        try:
            made.append(await asyncio.open_connection(ip, port, ssl=context, server_hostname=host if context else None))
            dials.cancel()
        except OSError as error:
            failure = error

    try:
        for i, ip in enumerate(ips):
            dials.start(dial(ip, i * NEXT_IP_AFTER))
        await dials.wait()
        if not made:
            raise failure
        yield made[0]
    finally:
        dials.cancel()
        for _, writer in made:
            writer.transport.abort()


class Target:
    """Says where all the connections of one visit to a door go.

    Each visit begins at the name's next address. A door that is cut off still answers, and would always win.
    """

    def __init__(self, names: "Names", addr: str) -> None:
        self._names, self._addr, self._first = names, addr, ""

    async def __call__(self) -> str:
        """Return gRPC's target."""
        if not (lookup := self._names._look_up(self._addr)).done():
            await asyncio.wait([asyncio.wrap_future(lookup)], timeout=_FRESH_WAIT)
        if not (ips := self._in_order(self._names._known.get(self._addr, []))):
            return f"dns:///{self._addr}"
        port = self._addr.rpartition(":")[2]
        if not any(":" in ip for ip in ips):
            return "ipv4:" + ",".join(f"{ip}:{port}" for ip in ips)
        return "ipv6:" + ",".join(f"[{'' if ':' in ip else '::ffff:'}{ip}]:{port}" for ip in ips)

    async def ips(self) -> list[str]:
        return self._in_order(await self._names._find(self._addr))

    def _in_order(self, ips: list[str]) -> list[str]:
        if ips and self._first not in ips:
            self._first = _take_turn(ips, self._names._visited[self._addr])
        return _beginning_at(self._first, ips)


class Names:
    """A lookup runs to its end whoever waits, and meanwhile the last answer serves."""

    def __init__(self) -> None:
        self._known: dict[str, list[str]] = {}
        self._lookups: dict[str, Future[None]] = {}
        # The addresses that have had a turn, with the latest last. One list for both would give each kind every other.
        self._visited: defaultdict[str, list[str]] = defaultdict(list)
        self._dialled: defaultdict[str, list[str]] = defaultdict(list)

    def prepare(self, addr: str) -> None:
        if addr not in self._lookups:
            self._look_up(addr)

    def next_target(self, addr: str) -> Target:
        return Target(self, addr)

    async def ips(self, addr: str) -> list[str]:
        """Return a name's addresses, from the next in turn, with no help from the loop's threads."""
        ips = await self._find(addr)
        return ips and _beginning_at(_take_turn(ips, self._dialled[addr]), ips)

    async def _find(self, addr: str) -> list[str]:
        if _NUMERIC.fullmatch(addr):
            return [addr.rpartition(":")[0].strip("[]")]
        lookup = asyncio.wrap_future(self._look_up(addr))
        await asyncio.wait([lookup], timeout=_FRESH_WAIT if addr in self._known else None)
        return self._known.get(addr, [])

    def _look_up(self, addr: str) -> Future[None]:
        if (lookup := self._lookups.get(addr)) and not lookup.done():
            return lookup
        lookup = self._lookups[addr] = Future()
        lookup.set_running_or_notify_cancel()
        if _NUMERIC.fullmatch(addr):
            lookup.set_result(None)
        else:  # the loop's own threads may all be busy, and are waited for when the program ends
            threading.Thread(target=self._resolve, args=(addr, lookup), daemon=True).start()
        return lookup

    def _resolve(self, addr: str, lookup: Future[None]) -> None:
        host, _, port = addr.rpartition(":")
        try:
            self._known[addr] = [str(at[0]) for *_, at in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
        except (OSError, UnicodeError) as error:  # gRPC reports it
            if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
                self._known.pop(addr, None)
        lookup.set_result(None)
