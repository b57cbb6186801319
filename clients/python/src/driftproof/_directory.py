"""What a client knows of its cluster: the id, the doors' addresses, and how to be let in."""

import contextlib
import random
from collections.abc import Iterable

from ._errors import InvalidError
from ._names import Names
from ._settings import Access
from .v1 import driftproof_pb2 as pb

_GATEWAYS_IN_A_ROUND, _MOST_SERVERS = 3, 5


def _shuffled(addrs: Iterable[str]) -> list[str]:
    listed = list(addrs)
    return random.sample(listed, len(listed))


class Directory:
    version = 0  # the cluster's, as far as it is known

    def __init__(self, access: Access, discover: bool) -> None:
        self.access, self.discover, self.cluster = access, discover, access.cluster
        self.founding = ""  # tells the cluster from one that is founded again under its id
        self.gateways: set[str] = set()
        self.strangers: set[str] = set()  # the addresses at which another cluster last answered
        self.names = Names()
        self._servers: set[str] = set()
        self._ca = access.read_ca()

    @property
    def metadata(self) -> tuple[tuple[str, str], ...]:
        key = self.access.key and f"Bearer {self.access.key}"
        headers = ("authorization", key), ("driftproof-cluster", self.cluster), ("driftproof-founding", self.founding)
        return tuple((name, value) for name, value in headers if value)

    @property
    def addrs(self) -> set[str]:
        return {*self.gateways, *self._servers, *self.access.addrs}

    def read_ca(self) -> bytes | None:
        with contextlib.suppress(InvalidError):  # the file may be half written
            self._ca = self.access.read_ca()
        return self._ca

    def learn(self, status: pb.ClusterStatus) -> None:
        def usable(addrs: Iterable[str]) -> set[str]:
            return {a for a in addrs if a in self.access.addrs or (self.discover and not self.access.objection(a))}

        self.version = max(self.version, status.cluster_version)
        self.gateways, self._servers = usable(status.gateways), usable(m.member.door_addr for m in status.members)
        for addr in self._servers:
            self.names.prepare(addr)

    def vigil(self) -> tuple[list[str], list[str]]:
        """List the servers, or what may be servers, and a few other doors."""
        servers = _shuffled(self._servers) or _shuffled(self.access.addrs)[:_MOST_SERVERS]
        return servers, _shuffled(self.addrs - set(servers))[:_GATEWAYS_IN_A_ROUND]

    def round(self, leaving: str) -> list[str]:
        """List the addresses to try after a door has failed.

        Gateways fail in groups, and their list is from before the failure. So after one of them come the servers,
        most of which are up whenever the cluster works.
        """
        gateways = _shuffled(self.gateways - {leaving})[:_GATEWAYS_IN_A_ROUND]
        rest = self.addrs - self.gateways - self._servers
        return gateways[:1] + _shuffled(self._servers - {leaving}) + gateways[1:] + _shuffled(rest - {leaving})
