"""A revoke is confirmed. A server is then added, and is cut off and restarted while it catches up."""

from cluster import *

c = Cluster()
c.cli("upgrade", "finish")
L = c.leader()
c.put("k", ["secret"] * 5)
secret, id = c.new_key("admin")
l = c.lease(L, "big")
for i in range(24):
    c.ok(L, "Append", dict(l, seq=i + 1, events=[b64(os.urandom(1 << 19))]))
time.sleep(1)
c.must("key", "revoke", id)
c.put("later", ["x"])
sh("""n=4; ip netns add n$n; ip link add v$n type veth peer name eth0 netns n$n; ip addr add 10.77.$n.1/24 dev v$n; ip link set v$n up
 ip -n n$n addr add 10.77.$n.2/24 dev eth0; ip -n n$n link set eth0 up; ip -n n$n link set lo up; ip -n n$n route add default via 10.77.$n.1
 tc qdisc add dev v$n root tbf rate 16mbit burst 64kb latency 50ms""")
c.servers.append(4)
c.doors.append(4)
c.clock(4, "--reset")
c.must("enroll", c.etc, "--server", "10.77.4.2:7400", "--data-dir", c.data)
c.start(4)
add = background(lambda: c.cli("member", "add", "4=10.77.4.2:7450,10.77.4.2:7400"))
time.sleep(2.5)
if CONTROL:
    assert add()[0] == 0
    c.healthy()  # it has caught up
c.cut(4)
c.kill(4)
c.start(4)
time.sleep(3)
served = []
if c.call(4, "Status", {}, key=secret, timeout=5)[0] == "":
    served.append("status")
admin, c.key = c.key, secret
for path in "/metrics", "/debug/pprof/heap?debug=1":
    if c.get(4, path)[0] == 200:
        served.append(path)
r = c.cli(
    "member",
    "vouch",
    4,
    "--accept-risk",
    "--no-discovery",
    "--timeout",
    "8s",
    env={"DRIFTPROOF_ADDR": c.addrs([4]), "DRIFTPROOF_KEY": secret},
)
say("vouch", r)
if r[0] == 0:
    served.append("vouch")
time.sleep(1)
c.local.__dict__.clear()
if got := seqs(c.call(4, "Read", {"shard": "k", "stale": True}, key=secret, timeout=5)[1]):
    served.append(f"{len(got)} events")
verdict(served, f"a key whose revoke had been confirmed before the server was added got from it: {served}")
