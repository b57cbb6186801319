from op import *

c = Cluster(gateways=1)
p = Prometheus(c, c.servers + c.gateways)
cut = c.host(c.leader()) if CONTROL else "127.0.0.1-127.0.0.3"  # the control's gateway still reaches the followers
nft("table inet t { chain o { type filter hook output priority 0; meta skgid 1101 ip daddr %s tcp dport 7450 drop; }}" % cut)
fired = until(lambda: any(a[0] == "DoorCutOff" for a in p.firing()), 30, 1)
say("/readyz:", c.get(101, "/readyz"), "/metrics:", c.get(101, "/metrics", timeout=15)[0], "status:", c.status()["health"])
verdict(
    not fired,
    f"the cluster has a leader, the gateway does not hear it, and the alerts are {[a[0] for a in p.firing() if a[0] != 'DiskFillingUp']}",
)
