"""A server is down while a set merges its windows. All nodes are killed within the second, or in the control 3 s later.
That server and the set's nodes come back."""

from cluster import *

c = Cluster(sets=1, flags=["--outage-keys", "all"])
c.must("set", "drain", 0)
behind = c.followers()[0]
c.put("t", ["x"] * 5)
c.must("backup", f"{WORK}/backup")  # each one seals a window
c.ok(behind, "Read", {"shard": "t"})
time.sleep(2)
c.kill(behind, signal.SIGTERM)
for i in range(100):
    for n in c.stores if i == 10 and not CONTROL else []:
        c.clock(n, "--rate=-0.98")  # so that their second is long enough to hit
    c.put("t", ["x"])
    c.must("backup", f"{WORK}/backup-{i}")
    if all(c.runs(n) < i - 5 for n in c.stores):
        break
time.sleep(3 if CONTROL else 0)
for n in c.stores + c.servers:
    c.kill(n)
for n in c.stores + [behind]:
    c.clock(n, "--reset")
    c.start(n)
code, page = c.insist(behind, "Read", {"shard": "t", "stale": True}, seconds=15)
verdict(code != "", f"the stale read was answered {code or 'with events'}: {page.get('message', seqs(page))}")
