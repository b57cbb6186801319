"""A dead node is replaced at version 5, or in the control at version 6. The set then loses its disks. The former node has the events."""

from cluster import *

c = Cluster(servers=1, program=BIN if CONTROL else release("7cd8212f"))
c.add_set()
c.must("set", "drain", 0)
c.put("s", [b"event-" + noise(1000) for _ in range(200)])
c.cut(2)
need(lambda: all(c.runs_of(i, 1) for i in (11, 12, 13)), 20, "the runs")
c.kill(13)
c.procs.pop(13, None)
members = [11, 12, *c.enroll(1)]
need(lambda: c.cli("set", "replace", 13, f"14={c.peer(14)}")[0] == 0, 60, "the replacement")
if not CONTROL:
    c.upgrade()
    c.finish()
for i in members:
    c.kill(i)
for i in members:
    shutil.rmtree(c.folder(i))
c.up(members)
need(lambda: c.show("set", "accept-loss")[0] == 0, 60, "the dry run")
code, out = c.show("set", "accept-loss", "--accept-risk")
assert code == 0 or "former node 13" in out, out
end(int(code == 0), "the events were given up without the former node" if code == 0 else "the loss was refused")
