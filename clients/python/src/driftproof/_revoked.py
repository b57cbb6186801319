"""Keeps a client away from the nodes whose certificates have been revoked."""

import asyncio
import contextlib
import functools
import hashlib
import random
import re
import ssl
from collections.abc import AsyncIterator, Callable, Collection
from typing import Any

from ._tasks import Tasks

# A new client asks its addresses until so many have answered, since one may be the revoked node.
_ENOUGH_ANSWERS, _ASK_GAP, _ASK_LIMIT = 2, 0.1, 2.0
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
    if blocks := re.findall(rb"-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----", ca or b""):
        context.load_verify_locations(cadata=b"\n".join(blocks).decode())
    else:
        context.load_default_certs()
    return context


class Revoked:
    """A door that leaves a node out may only be behind, so the node stays until a door says that it is readmitted."""

    def __init__(self, read_ca: Callable[[], bytes | None]) -> None:
        self.holders: set[str] = set()
        self._read_ca = read_ca

    @contextlib.asynccontextmanager
    async def _connect(
        self, addr: str, ip: str = ""
    ) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        host, _, port = addr.rpartition(":")
        host, context = host.strip("[]"), _context_trusting(self._read_ca())
        reader, writer = await asyncio.open_connection(ip or host, port, ssl=context, server_hostname=host.rstrip("."))
        try:
            yield reader, writer
        finally:
            writer.transport.abort()

    async def holder_at(self, addr: str, ip: str) -> str | Exception:
        """gRPC shows a client no certificate, so this takes a handshake of its own."""
        try:
            async with asyncio.timeout(_HANDSHAKE_LIMIT), self._connect(addr, ip) as (_, writer):
                return holder_of(writer.get_extra_info("peercert"))
        except (OSError, ValueError) as error:
            return error

    async def ask(self, addrs: Collection[str]) -> None:
        """Ask the addresses, with no key, which nodes are revoked."""
        asking, answers = Tasks(), 0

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
                    if (answers := answers + 1) == _ENOUGH_ANSWERS:
                        asking.cancel()

        if len(addrs) < _ENOUGH_ANSWERS:
            return
        try:
            for i, addr in enumerate(random.sample(sorted(addrs), len(addrs)), 1):
                asking.start(ask_one(addr, (i - _ENOUGH_ANSWERS) * _ASK_GAP))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_ASK_LIMIT):
                    await asking.wait()
        finally:
            asking.cancel()
