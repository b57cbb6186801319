from dp import *

sh("ip", "link", "set", "lo", "mtu", "1500")
c = Cluster()
lead = c.leader()
other = [i for i in c.ids if i != lead]
door = other[0]
lease, seq = c.lease(door, "s")
assert c.append(door, lease, seq, b"x" * 4000)[0] == 200
# One server's link loses the full-sized packets that it sends to its peers, as with a wrong MTU. In the control it is a follower's.
bad = other[1] if CONTROL else lead
nft(
    f"table inet t {{ chain o {{ type filter hook output priority 0; meta skgid {1000 + bad} tcp dport 7451-7453 meta length > 1400 drop; }}; }}"
)
began, stored, seen = time.time(), 0, []
while time.time() - began < 60 and stored < 20:
    if c.append(door, lease, seq + 1 + stored, os.urandom(4000), timeout=5)[0] == 200:
        stored += 1
    else:
        s = c.status()
        seen.append((s.get("health"), s.get("leader")))
c.show("status")
say("health and leader, every 5 s:", seen)
verdict(
    stored < 20,
    f"with a bad link at server {bad} alone, {stored} of 20 appends were stored in {time.time() - began:.0f} s; "
    f"server {c.leader()} leads, and status says {c.status().get('health')}",
)
