"""What a client knows of its cluster: the id, the doors' addresses, and how to be let in."""

import contextlib
from collections.abc import Iterable

from ._errors import InvalidError
from ._names import Names
from ._settings import Access
from .v1 import driftproof_pb2 as pb


class Directory:
    version = 0  # the cluster's, as far as it is known

    def __init__(self, access: Access, discover: bool) -> None:
        self.access, self.discover, self.cluster = access, discover, access.cluster
        self.founding = ""  # tells the cluster from one that is founded again under its id
        self.gateways: set[str] = set()
        self.strangers: set[str] = set()  # the addresses at which another cluster last answered
        self.names = Names()
        self.servers: set[str] = set()
        self.zones: dict[str, str] = {}
        self._ca = access.read_ca()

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

    def read_ca(self) -> bytes | None:
        with contextlib.suppress(InvalidError):  # the file may be half written
            self._ca = self.access.read_ca()
        return self._ca

    def learn(self, status: pb.ClusterStatus) -> None:
        def usable(addrs: Iterable[str]) -> set[str]:
            return {a for a in addrs if a in self.access.addrs or (self.discover and not self.access.objection(a))}

        self.version = max(self.version, status.cluster_version)
        self.gateways, self.servers = usable(status.gateways), usable(m.member.door_addr for m in status.members)
        self.zones = dict(status.door_zones)
        for addr in self.servers:
            self.names.prepare(addr)
