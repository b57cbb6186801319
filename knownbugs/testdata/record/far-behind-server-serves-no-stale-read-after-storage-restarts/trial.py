"""A server is down while a set seals and merges its last window. The set's nodes restart, and that server comes back alone."""

from cluster import *

c = Cluster(sets=1)
c.must("set", "drain", 0)
behind = c.followers()[0]
c.put("t", ["x"] * 5)
c.must("backup", f"{WORK}/backup")
c.ok(behind, "Read", {"shard": "t"})
time.sleep(2)
c.kill(behind, signal.SIGTERM)
for i in range(0 if CONTROL else 20):  # each backup seals a window
    c.put("t", ["x"])
    c.must("backup", f"{WORK}/backup-{i}")
time.sleep(3)
for n in c.servers + c.stores:
    if n != behind:
        c.kill(n)
for n in c.stores + [behind]:
    c.start(n)
code, page = c.insist(behind, "Read", {"shard": "t", "stale": True}, seconds=15)
verdict(code != "", f"the stale read was answered {code or 'with events'}: {page.get('message', seqs(page))}")
