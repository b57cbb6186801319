"""A cluster with TLS and keys, as docs/operate/deploying.md makes it."""

import ssl

from cluster import *


class Secured(Cluster):
    """Servers are nodes 1 to 3, storage nodes follow them, and then gateways.

    If they are `apart`, node n has a network namespace with the address 10.77.n.2, and this process routes its link vn."""

    def __init__(self, gateways=0, sets=0, flags=(), apart=True, start=True):
        self.servers, self.stores = [1, 2, 3], list(range(4, 4 + 3 * sets))
        self.gateways = list(range(4 + 3 * sets, 4 + 3 * sets + gateways))
        self.nodes, self.flags, self.apart, self.procs = self.servers + self.stores + self.gateways, list(flags), apart, {}
        self.etc, self.data = WORK + "/etc", WORK + "/data"
        for n in self.nodes if apart else []:
            self.wire(n)
        listed = ["--server", self.addrs(self.servers), *(["--gateway", self.addrs(self.gateways)] if gateways else [])]
        self.must("init", self.etc, *listed, "--data-dir", self.data)
        self.key = open(self.etc + "/admin.key").read().strip()
        self.settings = dict(shlex.split(line)[1].split("=", 1) for line in open(self.etc + "/admin.env"))
        self.tls = ssl.create_default_context(cafile=self.etc + "/ca.pem")
        self.headers = {"Authorization": "Bearer " + self.key}
        for n in self.servers:
            self.must("found", "--config", self.config(n))
        if sets:
            self.must("enroll", self.etc, "--storage", self.addrs(self.stores), "--data-dir", self.data)
        if not start:
            return
        self.up(self.nodes)
        self.healthy()
        for i in range(sets):
            members = [f"{n}={self.peer(n)}" for n in self.stores[3 * i : 3 * i + 3]]
            need(lambda: self.cli("set", "add", *members)[0] == 0, 30, "the adding of a set")
        need(lambda: all(self.get(n, "/readyz")[0] == 200 for n in self.servers + self.gateways), 30, "ready doors")

    def wire(self, n):
        sh(f"""n={n}; echo 1 >/proc/sys/net/ipv4/ip_forward; ip netns add n$n
            ip link add v$n type veth peer name eth0 netns n$n; ip addr add 10.77.$n.1/24 dev v$n; ip link set v$n up
            ip -n n$n addr add 10.77.$n.2/24 dev eth0; ip -n n$n link set eth0 up; ip -n n$n link set lo up
            ip -n n$n route add default via 10.77.$n.1""")

    def door(self, n):
        return f"10.77.{n}.2:7400" if self.apart else f"127.0.0.1:{7399 + n}"

    def peer(self, n):
        return f"10.77.{n}.2:7450" if self.apart else f"127.0.0.1:{7449 + n}"

    def addrs(self, nodes):
        return ",".join(map(self.door, nodes))

    def name(self, n):
        if n in self.gateways:
            return f"gateway-{self.gateways.index(n) + 1}"
        return f"server-{n}" if n in self.servers else f"storage-{n}"

    def config(self, n):
        return f"{self.etc}/{self.name(n)}/driftproof.toml"

    def folder(self, n):
        return f"{self.data}/{self.name(n)}"

    def command(self, n, binary=BIN):
        own = ["--witness-dir", self.witness(n), *self.flags] if n in self.servers else []
        namespace = ["ip", "netns", "exec", f"n{n}"] if self.apart else []
        return [*namespace, binary, self.name(n).split("-")[0], "--config", self.config(n), *own]

    def connect(self, n, timeout):
        return http.client.HTTPSConnection(self.door(n), context=self.tls, timeout=timeout)

    def isolate(self, n, others=None):
        """Drops the packets between a node and other nodes. Clients still reach it."""
        for o in set(others or self.nodes) - {n}:
            for source, target in (n, o), (o, n):
                sh(f"ip rule add from 10.77.{source}.2 to 10.77.{target}.2 blackhole pref 100")


if __name__ == "__main__":  # nodes.go has a cluster set up here, and starts its nodes itself
    c = Secured(gateways=int(sys.argv[1]), apart=sys.argv[2] == "true", start=False)
    print(json.dumps({"Settings": c.settings, "Commands": {n: c.command(n) for n in c.nodes}, "Doors": {n: c.door(n) for n in c.nodes}}))
