from dp import *

c = Cluster()
lead = c.leader()
cut, third = [i for i in c.ids if i != lead]
lease, seq = c.lease(third, "s")
assert c.append(third, lease, seq, b"one")[0] == 200
# A firewall closes one follower's peer port. The control also blocks the connections that this follower makes.
both = f"meta skgid {1000 + cut} tcp dport 7451-7453 drop;" if CONTROL else ""
nft(
    f"table inet t {{ chain i {{ type filter hook input priority 0; tcp dport {7450 + cut} drop; }}; chain o {{ type filter hook output priority 0; {both} }}; }}"
)
time.sleep(float(os.environ.get("BLOCK", 60)))
nft("delete table inet t")
healed = time.time()
time.sleep(10)
c.show("status")
rc, _ = c.cli("status", "--wait", "--timeout", "80s", limit=90)
took = time.time() - healed
verdict(
    took > 20, f"the cluster was healthy {'again' if rc == 0 else 'not even'} {took:.0f} s after the network was (the check begins at 10 s)"
)
