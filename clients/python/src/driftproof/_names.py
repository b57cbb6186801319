"""Gives each address of a name its turn, and keeps a slow name server from holding up a change of door."""

import asyncio
import re
import socket
import threading
from collections import defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import Future

_NUMERIC = re.compile(r"([0-9.]+|\[.*]):[0-9]+")
_FRESH_WAIT = 0.05  # a sound name server is quicker, so a door that has moved is found at the first try


def _take_turn(ips: list[str], had: list[str]) -> str:
    """Choose the address that has waited longest, in whatever order the name server answers."""
    first = min(ips, key=lambda ip: had.index(ip) if ip in had else -1)
    had[:] = *(ip for ip in had if ip != first and ip in ips), first
    return first


def _beginning_at(first: str, ips: list[str]) -> list[str]:
    return sorted(ips, key=lambda ip: ip != first)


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

    def next_target(self, addr: str) -> Callable[[], Awaitable[str]]:
        """Return what gives gRPC its target, for all the connections of one visit to a door.

        Each visit begins at the name's next address. A door that is cut off still answers, and would always win.
        """
        first, port = "", addr.rpartition(":")[2]

        async def target() -> str:
            nonlocal first
            if not (lookup := self._look_up(addr)).done():
                await asyncio.wait([asyncio.wrap_future(lookup)], timeout=_FRESH_WAIT)
            if not (ips := self._known.get(addr)):
                return f"dns:///{addr}"
            first = first if first in ips else _take_turn(ips, self._visited[addr])
            ips = _beginning_at(first, ips)
            if not any(":" in ip for ip in ips):
                return "ipv4:" + ",".join(f"{ip}:{port}" for ip in ips)
            return "ipv6:" + ",".join(f"[{'' if ':' in ip else '::ffff:'}{ip}]:{port}" for ip in ips)

        return target

    async def ips(self, addr: str) -> list[str]:
        """Return a name's addresses, from the next in turn, with no help from the loop's threads."""
        if _NUMERIC.fullmatch(addr):
            return [addr.rpartition(":")[0].strip("[]")]
        lookup = asyncio.wrap_future(self._look_up(addr))
        await asyncio.wait([lookup], timeout=_FRESH_WAIT if addr in self._known else None)
        ips = self._known.get(addr, [])
        return ips and _beginning_at(_take_turn(ips, self._dialled[addr]), ips)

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
