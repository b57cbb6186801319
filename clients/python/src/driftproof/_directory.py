"""What a client knows of its cluster: the id, the doors' addresses, and how to be let in."""

import contextlib
import math
import random
from collections.abc import Iterable

from ._bulletin import Bulletin
from ._errors import InvalidError
from ._names import Names
from ._revoked import Revoked
from ._settings import Access
from ._tasks import now
from .v1 import driftproof_pb2 as pb

_REPLACED_AFTER = 5.0  # a load balancer may lead to a stranger now and then
_UNHEARD_FOR = 30.0  # a client that reaches a door learns of revocations more often than this


class Directory:
    version = 0  # the cluster's, as far as it is known

    def __init__(self, access: Access, discover: bool, lease: float = math.inf) -> None:
        self.access, self.discover, self.cluster, self.lease = access, discover, access.cluster, lease
        self.founding = ""  # tells the cluster from one that is founded again under its id
        self.gateways: set[str] = set()
        self.strangers: set[str] = set()  # the addresses at which another cluster last answered
        self._estranged_at: float | None = None  # since when only strangers have answered
        self.names = Names()
        self.servers: set[str] = set()
        self.zones: dict[str, str] = {}
        self._ca = access.read_ca()
        self._learned_at = math.inf
        self.revoked = Revoked(self.read_ca, self.names)

    @property
    def metadata(self) -> tuple[tuple[str, str], ...]:
        key = self.access.key and f"Bearer {self.access.key}"
        headers = ("authorization", key), ("driftproof-cluster", self.cluster), ("driftproof-founding", self.founding)
        return tuple((name, value) for name, value in headers if value)

    @property
    def addrs(self) -> set[str]:
        return {*self.gateways, *self.servers, *self.access.addrs}

    @property
    def listed(self) -> set[str]:
        """The doors that clients should spread over."""
        return self.gateways or (self.discover and self.servers) or set(self.access.addrs)

    def names_a_node(self, addr: str) -> bool:
        """Any other address may lead to another door each time.

        Gateways may all advertise their load balancer's, so theirs count only if the client has found others to try.
        """
        return addr in self.servers or (self.discover and len(self.gateways) > 1 and addr in self.gateways)

    def doors_to_ask_again(self, addr: str) -> list[str]:
        """Return whom to ask before the key goes to an address, if the client may have missed a revocation.

        Servers are seldom revoked, but a client may reach only gateways.
        """
        if not self.access.tls or now() - self._learned_at < _UNHEARD_FOR:
            return []
        servers, others = list(self.servers - {addr}), list(self.addrs - self.servers - {addr})
        random.shuffle(servers)
        random.shuffle(others)
        return [*servers[:2], *others, *servers[2:]][:3]

    def note_own(self, addr: str) -> None:
        self.strangers.discard(addr)
        self._estranged_at = None

    def note_stranger(self, addr: str) -> bool:
        """Note that another cluster has answered at an address, and say whether to give up on the client's own."""
        self.strangers.add(addr)
        if not self.version:  # it has never reached its own
            return self.addrs <= self.strangers
        self._estranged_at = self._estranged_at or now()
        servers = (self.discover and self.servers) or set(self.access.addrs)
        return 2 * len(servers & self.strangers) > len(servers) and now() - self._estranged_at >= _REPLACED_AFTER

    def read_ca(self) -> bytes | None:
        with contextlib.suppress(InvalidError):  # the file may be half written
            self._ca = self.access.read_ca()
        return self._ca

    def learn(self, status: pb.ClusterStatus) -> None:
        self.version = max(self.version, status.cluster_version)
        self._list(status.gateways, (m.member.door_addr for m in status.members), dict(status.door_zones))
        if self.access.tls:
            self._learned_at = now()
            self.revoked.holders.update(status.revocations.revoked)
            self.revoked.holders.difference_update(status.revocations.readmitted)

    def learn_from(self, bulletin: Bulletin) -> None:
        said = bulletin.said
        zones = dict(line.partition(" ")[::2] for line in said["zone"])
        self._list({*said["door"]} - {*said["server"]}, said["server"], zones)

    def _list(self, gateways: Iterable[str], servers: Iterable[str], zones: dict[str, str]) -> None:
        def usable(addrs: Iterable[str]) -> set[str]:
            return {a for a in addrs if a in self.access.addrs or (self.discover and not self.access.objection(a))}

        self.gateways, self.servers, self.zones = usable(gateways), usable(servers), zones
        for addr in self.servers:
            self.names.prepare(addr)
