"""Two of three servers are down, and a set's nodes restart. The upgrade is not finished, but in the control it is."""

from cluster import *

c = Cluster(program=release("b4c77bc"))
c.upgrade()
nodes = c.add_set()
if CONTROL:
    c.finish()
c.must("set", "drain", 0)
leader = c.leader()
last = leader % 3 + 1
c.must("append", "s", "--addr", c.door(leader), "--no-discovery", input=b"x\n")
time.sleep(3)
for i in c.procs.keys() - {last}:
    c.kill(i)
c.up(nodes)
stale = lambda: c.call(last, "Read", {"shard": "s", "stale": True})
until(lambda: stale()[0] is None, 15)
code, page = stale()
end(1 if code else 0, f"the stale read was answered {code or 'with events'}: {page.get('message', '')}")
