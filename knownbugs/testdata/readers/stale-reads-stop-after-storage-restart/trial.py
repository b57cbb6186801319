"""The servers have no majority, and meanwhile the storage nodes are restarted cleanly, one after another."""

from harness import *

c = Cluster(7400)
nodes = c.add_set()
c.must("set", "drain", 0)
c.put("s", [b"old"] * 5)
c.put("junk", [b"x"])
c.must("trim", "junk", "--all")
c.must("erase", limit=60)  # seals the events into a run
leader = c.leader()
c.kill(leader)
c.kill(leader % 3 + 1)
time.sleep(3)
read = lambda: c.cli("read", "s", "--stale", "--timeout", "20s")
if read() != (0, "old\n" * 4 + "old"):
    setup_failed("the stale read failed before any restart")
for i in [] if CONTROL else nodes:
    c.kill(i, signal.SIGTERM)
    c.start(i)
    time.sleep(2)
time.sleep(5)
rc, out = read()
verdict(rc != 0, f"with one server and all three storage nodes up, the stale read gave exit {rc}: {out.splitlines()[0] if out else ''}")
