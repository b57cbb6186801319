"""A dead node is replaced, and then the set loses its disks. The former node has the events. In the control it runs again."""

from cluster import *

c = Cluster()
c.add_set()
c.must("set", "drain", 0)
c.put("s", [b"event-" + noise(1000) for _ in range(200)])
c.cut(2)
need(lambda: all(c.runs_of(i, 1) for i in (11, 12, 13)), 20, "the runs")
time.sleep(3)
c.kill(13)
members = [11, 12, *c.enroll(1)]
c.must("set", "replace", 13, f"14={c.peer(14)}")
for i in members:
    c.kill(i)
for i in members:
    shutil.rmtree(c.folder(i))
c.up([*members, 13] if CONTROL else members)
time.sleep(8)
c.show("set", "accept-loss")
if c.show("set", "accept-loss", "--accept-risk")[0] != 0:
    end(0, "the loss was not accepted")
if not CONTROL:
    c.start(13)
c.cli("status", "--wait", "--timeout", "10s")
left = c.cli("read", "s", limit=30)[1].count("event-")
end(int(left < 200), f"{left} of the 200 events that the former node had can be read")
