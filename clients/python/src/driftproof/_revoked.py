"""Keeps a client away from the nodes whose certificates have been revoked."""

import asyncio
import functools
import hashlib
import math
import re
import ssl
from collections.abc import Callable
from typing import Any

from ._names import Names, connect
from ._tasks import now, start_task

# A crowded door ends a handshake within 6 s, so one that is silent for _SILENT_AFTER is dead or paused.
_SILENT_AFTER, _HANDSHAKE_LIMIT = 8.0, 20.0
_WIDEST_SURVEY = 64


def holder_of(certificate: dict[str, Any]) -> str:
    """Return the name by which a node is revoked, or "" if the certificate is not a node's."""
    for kind, name in certificate.get("subjectAltName", ()):
        if kind == "URI" and (node := re.fullmatch(r"driftproof://(?:server/([0-9]+)|gateway)/(.+)", name)):
            subject = [field for group in certificate["subject"] for field in group]
            first = dict(subject).get("serialNumber") if ("organizationName", "Driftproof") in subject else None
            digest = hashlib.sha256((first or f"{int(certificate['serialNumber'], 16):x}").encode()).digest()
            return f"{node[1] or int.from_bytes(digest[:8], 'little') | 1 << 63}/{node[2]}"
    return ""


@functools.lru_cache(maxsize=4)
def context_trusting(ca: bytes | None, *protocols: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # like gRPC, trust a CA that is no root
    if protocols:
        context.set_alpn_protocols(protocols)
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
        self._checked: dict[str, str] = {}  # the holder of each certificate that has passed a handshake, by its PEM
        self._checked_by: bytes | None = None  # the CAs
        self._surveys: dict[str, list[asyncio.Task[str | Exception]]] = {}

    def _current(self) -> dict[str, str]:
        if (ca := self._read_ca()) != self._checked_by:
            self._checked, self._checked_by = {}, ca
        return self._checked

    def sound(self) -> dict[str, str]:
        """Return the certificates that gRPC may trust once any node is revoked, with their holders.

        It dials again by itself and shows no certificate, so with the CA it would let a revoked node have the key.
        """
        return {pem: holder for pem, holder in self._current().items() if holder not in self.holders}

    def survey(self, addr: str) -> None:
        """Check more of the certificates behind a load balancer, since gRPC has met one that it does not know."""
        looks = self._surveys.setdefault(addr, [])
        if all(look.done() for look in looks):
            width = min(2 * len(self._checked), _WIDEST_SURVEY)
            looks[:] = (start_task(self.holder_at(addr, _SILENT_AFTER)) for _ in range(width))

    def close(self) -> None:
        for looks in self._surveys.values():
            for look in looks:
                look.cancel()

    async def holder_at(self, addr: str, limit: float = _HANDSHAKE_LIMIT) -> str | Exception:
        """gRPC shows a client no certificate, so this takes a handshake of its own."""
        checked = self._current()
        try:
            async with (
                asyncio.timeout(limit),
                connect(addr, await self._names.ips(addr), context_trusting(self._read_ca())) as (_, writer),
            ):
                coded = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
                holder = checked[ssl.DER_cert_to_PEM_cert(coded)] = holder_of(writer.get_extra_info("peercert"))
                return holder
        except (OSError, ValueError) as error:
            return error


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
            own = start_task(self._revoked.holder_at(self._addr))
            try:
                await asyncio.wait([own, seen], return_when=asyncio.FIRST_COMPLETED)
            finally:
                own.cancel()
            if not seen.done():
                seen.set_result(own.result())
                if isinstance(seen.result(), str):  # the connection that it admits may take as long to be made
                    self._serves_until = now() + _HANDSHAKE_LIMIT
        return seen.result()
