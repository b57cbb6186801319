"""Orders a cluster's doors for one client, by the rules of the Go client. See journal/standby-connections.md."""

import asyncio
import contextlib
import random
import socket
import struct
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from ._directory import Directory
from ._tasks import now

_FIRST_EJECTION, _LONGEST_EJECTION = 4.0, 60.0
_FULL_FOR = 300.0
_SAME_SITE = 0.001  # a door is far if its round trip is over twice the nearest one's, and this much more
_LONGEST_TRIP = 0.4
_GATEWAYS_IN_A_ROUND = 3
_RTT_IN_TCP_INFO = struct.Struct("68xI")


class Tier(NamedTuple):
    """What speaks against a door, with the weightiest reason first."""

    unknown: bool
    unlisted: bool
    out_of_zone: bool
    far: bool


@dataclass
class _History:
    draw: float = field(default_factory=random.random)  # which orders the doors of a tier
    trip: float = 0
    ejection: float = 0
    ejected_to: float = -_LONGEST_EJECTION


class Ranking:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._history: defaultdict[str, _History] = defaultdict(_History)

    def eject(self, addr: str, for_long: bool = False) -> None:
        """Put a door last for a while, and for twice as long each time that it fails again."""
        h = self._history[addr]
        if for_long or now() - h.ejected_to >= _LONGEST_EJECTION:
            h.ejection = _LONGEST_EJECTION if for_long else _FIRST_EJECTION
        elif now() >= h.ejected_to:
            h.ejection = min(2 * h.ejection, _LONGEST_EJECTION)
        h.ejected_to = now() + h.ejection

    def note_full(self, addr: str) -> None:
        """Put a door that has no room last for minutes, since all of its other clients would keep asking too."""
        self._history[addr].ejected_to = now() + _FULL_FOR

    def tiers(self, own: str = "") -> dict[str, Tier]:
        """Return the client's own door and those that are not ejected, best first."""
        directory, history = self._directory, self._history
        addrs = [addr for addr in directory.addrs if addr == own or now() >= history[addr].ejected_to]
        listed, zone = directory.listed, directory.access.zone
        nearest = min((history[addr].trip for addr in addrs if addr in listed), default=0)

        def tier(addr: str) -> Tier:
            away = not zone or directory.zones.get(addr) != zone
            far = away and history[addr].trip > 2 * nearest + _SAME_SITE
            return Tier(addr not in listed and addr not in directory.servers, addr not in listed, away, far)

        return {addr: t for t, _, addr in sorted((tier(addr), history[addr].draw, addr) for addr in addrs)}

    def settle_for(self, own: str) -> None:
        """Rank the first door that answered above its equals, if they were all given and so had the same chance."""
        tiers = self.tiers(own)
        equals = [addr for addr, tier in tiers.items() if tier == tiers.get(own)]
        if equals and set(equals) <= set(self._directory.access.addrs):
            a, b = self._history[own], self._history[equals[0]]
            a.draw, b.draw = b.draw, a.draw

    async def measure(self, own: str) -> None:
        """Time the two best doors, and all the others if those are not near. One that is not timed counts as near."""
        for stale in self._history.keys() - self._directory.addrs:
            self._history[stale] = _History(self._history[stale].draw)
        for most in 2, None:
            listed = [(addr, tier) for addr, tier in self.tiers(own).items() if not tier.unlisted]
            untimed = [addr for addr, tier in listed[:most] if tier.out_of_zone and not self._history[addr].trip]
            if self._directory.discover and len(listed) > 1 and any(addr in untimed for addr, _ in listed[:2]):
                await asyncio.gather(*map(self._time, untimed))

    async def first(self) -> str | None:
        """Return the best door, unless it was not given and takes no connection, as where its address is translated."""

        def is_reached(addr: str) -> bool:
            return addr in self._directory.access.addrs or self._history[addr].trip > 0

        await self.measure("")
        if (best := next(iter(self.tiers()), None)) and not is_reached(best):
            await self._time(best)
        return next(filter(is_reached, self.tiers()), None)

    async def _time(self, addr: str) -> None:
        host, _, port = addr.rpartition(":")
        loop, began = asyncio.get_running_loop(), now()
        try:
            async with asyncio.timeout(_LONGEST_TRIP):
                transport, _ = await loop.create_connection(asyncio.Protocol, host.strip("[]"), int(port))
        except (OSError, ValueError, OverflowError):
            self.eject(addr)
            return
        trip = now() - began
        if sys.platform == "linux":  # the kernel's measure leaves out any wait for this process to run
            with contextlib.suppress(OSError, struct.error):
                info = transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
                trip = _RTT_IN_TCP_INFO.unpack_from(info)[0] / 1e6 or trip
        transport.close()
        self._history[addr].trip = trip

    def round(self, leaving: str, hurried: bool, cut_off: bool) -> list[str]:
        """List the addresses to try after a door has failed.

        Gateways fail in groups, and their list is from before the failure. So after one of them come the servers,
        most of which are up whenever the cluster works. If the door is cut off from the leader, its zone comes last.
        """
        directory, history, well = self._directory, self._history, self.tiers()
        ejected = sorted(directory.addrs - well.keys(), key=lambda a: history[a].ejected_to - history[a].ejection)
        beside = {addr for addr, zone in directory.zones.items() if cut_off and zone == directory.zones.get(leaving)}
        addrs = sorted((addr for addr in (*well, *ejected) if addr != leaving), key=beside.__contains__)
        servers = [addr for addr in addrs if addr in (directory.servers or directory.access.addrs)]
        others = [addr for addr in addrs if addr not in servers][: 1 if hurried else _GATEWAYS_IN_A_ROUND]
        first = int(bool(others) and others[0] in directory.gateways)
        return sorted(others[:first] + servers + others[first:], key=beside.__contains__)
