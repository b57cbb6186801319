"""Keeps a slow name server from holding up a change of door."""

import asyncio
import contextlib
import re
import socket
import threading
from concurrent.futures import Future

_NUMERIC = re.compile(r"([0-9.]+|\[.*]):[0-9]+")
_FRESH_WAIT = 0.05  # a sound name server is quicker, so a door that has moved is found at the first try


class Names:
    """A lookup runs to its end whoever waits, and meanwhile the last answer serves."""

    def __init__(self) -> None:
        self._known: dict[str, str] = {}  # as targets of gRPC
        self._lookups: dict[str, Future[None]] = {}

    def prepare(self, addr: str) -> None:
        if addr not in self._lookups:
            self._look_up(addr)

    async def target(self, addr: str) -> str:
        """Return what gRPC should dial. It looks the name up for itself, unless that would be slow."""
        if not (lookup := self._look_up(addr)).done() and addr in self._known:
            await asyncio.wait([asyncio.wrap_future(lookup)], timeout=_FRESH_WAIT)
        return (not lookup.done() and self._known.get(addr)) or f"dns:///{addr}"

    async def ips(self, addr: str) -> list[str]:
        """Return a name's addresses, with no help from the loop's threads."""
        if _NUMERIC.fullmatch(addr):
            return [addr.rpartition(":")[0].strip("[]")]
        lookup = asyncio.wrap_future(self._look_up(addr))
        await asyncio.wait([lookup], timeout=_FRESH_WAIT if addr in self._known else None)
        return re.findall(r"\[(?:::ffff:)?(.*?)]", self._known.get(addr, ""))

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
        with contextlib.suppress(OSError, UnicodeError):  # gRPC reports it
            found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
            ips = [f"::ffff:{at[0]}" if family == socket.AF_INET else at[0] for family, *_, at in found]
            self._known[addr] = "ipv6:" + ",".join(f"[{ip}]:{port}" for ip in ips)
        lookup.set_result(None)
