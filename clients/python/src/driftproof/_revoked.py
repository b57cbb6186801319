"""Keeps a client away from the nodes whose certificates have been revoked."""

import asyncio
import contextlib
import functools
import hashlib
import math
import random
import re
import ssl
from collections.abc import AsyncIterator, Callable, Collection
from typing import Any

from ._names import Names
from ._tasks import Tasks, now

# A new client asks its addresses until most have answered, or _MOST_ANSWERS, since some may be revoked nodes.
_MOST_ANSWERS, _ASK_GAP, _ASK_LIMIT = 3, 0.1, 2.0
_HANDSHAKE_LIMIT = 20.0
_LONGEST_ANSWER = 256 << 10


def holder_of(certificate: dict[str, Any]) -> str:
    """Return the name by which a node is revoked, or "" if the certificate is not a node's."""
    for kind, name in certificate.get("subjectAltName", ()):
        if kind == "URI" and (node := re.fullmatch(r"driftproof://(?:server/([0-9]+)|gateway)/(.+)", name)):
            subject = [field for group in certificate["subject"] for field in group]
            first = dict(subject).get("serialNumber") if ("organizationName", "Driftproof") in subject else None
            digest = hashlib.sha256((first or f"{int(certificate['serialNumber'], 16):x}").encode()).digest()
            return f"{node[1] or int.from_bytes(digest[:8], 'little') | 1 << 63}/{node[2]}"
    return ""


@functools.lru_cache(maxsize=2)
def _context_trusting(ca: bytes | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # like gRPC, trust a CA that is no root
    if blocks := re.findall(rb"-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----", ca or b""):
        context.load_verify_locations(cadata=b"\n".join(blocks).decode())
    else:
        context.load_default_certs()
    return context


class Revoked:
    """A door that leaves a node out may only be behind, so the node stays until a door says that it is readmitted."""

    def __init__(self, read_ca: Callable[[], bytes | None], names: Names) -> None:
        self.holders: set[str] = set()
        self._read_ca, self._names = read_ca, names

    @contextlib.asynccontextmanager
    async def _connect(self, addr: str) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        """Like gRPC, try a name's next address while the last is silent."""
        host, _, port = addr.rpartition(":")
        host, context = host.strip("[]").rstrip("."), _context_trusting(self._read_ca())
        dials, failure = Tasks(), OSError(f"cannot look up {host}")
        made: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

        async def dial(ip: str, delay: float) -> None:
            nonlocal failure
            await asyncio.sleep(delay)
            try:
                made.append(await asyncio.open_connection(ip, int(port), ssl=context, server_hostname=host))
                dials.cancel()
            except OSError as error:
                failure = error

        try:
            for i, ip in enumerate(await self._names.ips(addr)):
                dials.start(dial(ip, i * _ASK_GAP))
            await dials.wait()
            if not made:
                raise failure
            yield made[0]
        finally:
            dials.cancel()
            for _, writer in made:
                writer.transport.abort()

    async def holder_at(self, addr: str) -> str | Exception:
        """gRPC shows a client no certificate, so this takes a handshake of its own."""
        try:
            async with asyncio.timeout(_HANDSHAKE_LIMIT), self._connect(addr) as (_, writer):
                return holder_of(writer.get_extra_info("peercert"))
        except (OSError, ValueError) as error:
            return error

    async def ask(self, addrs: Collection[str]) -> None:
        """Ask the addresses, with no key, which nodes are revoked."""
        asking, answers, enough = Tasks(), 0, min(len(addrs) // 2 + 1, _MOST_ANSWERS)

        async def ask_one(addr: str, delay: float) -> None:
            nonlocal answers
            await asyncio.sleep(delay)
            with contextlib.suppress(OSError, ValueError):
                async with self._connect(addr) as (reader, writer):
                    if holder_of(writer.get_extra_info("peercert")) in self.holders:
                        return
                    writer.write(f"GET /revoked HTTP/1.0\r\nHost: {addr}\r\n\r\n".encode())
                    answer = b""
                    while more := await reader.read(_LONGEST_ANSWER - len(answer)):
                        answer += more
                if re.match(rb"\S+ 200", answer):
                    self.holders.update(answer.partition(b"\r\n\r\n")[2].decode().split())
                # With a 404 its release has no list, and so neither has its cluster.
                if re.match(rb"\S+ (200|404)", answer) and (answers := answers + 1) == enough:
                    asking.cancel()

        if len(addrs) <= 1:
            return
        try:
            for i, addr in enumerate(random.sample(sorted(addrs), len(addrs)), 1):
                asking.start(ask_one(addr, (i - enough) * _ASK_GAP))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_ASK_LIMIT):
                    await asking.wait()
        finally:
            asking.cancel()


class Look:
    """What the first handshake to end has shown of an address. Dials that race each other share one.

    A load balancer may give any handshake to a hung door, so a dial that needed two of its own would mostly fail.
    """

    def __init__(self, revoked: Revoked, addr: str) -> None:
        self._revoked, self._addr = revoked, addr
        self._seen: asyncio.Future[str | Exception] | None = None
        self._serves_until = -math.inf

    async def holder(self) -> str | Exception:
        if not self._seen or (self._seen.done() and now() >= self._serves_until):
            self._seen = asyncio.get_running_loop().create_future()
        if not (seen := self._seen).done():
            own = asyncio.create_task(self._revoked.holder_at(self._addr))
            try:
                await asyncio.wait([own, seen], return_when=asyncio.FIRST_COMPLETED)
            finally:
                own.cancel()
            if not seen.done():
                seen.set_result(own.result())
                if isinstance(seen.result(), str):  # the connection that it admits may take as long to be made
                    self._serves_until = now() + _HANDSHAKE_LIMIT
        return seen.result()
