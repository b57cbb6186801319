"""A vouch loses an acquire before `upgrade finish`, and the worker sends the next. In the control the upgrade was finished."""

from cluster import *

c = Cluster(program=release("b4c77bc"))
c.upgrade()
if CONTROL:
    c.finish()
session = c.lease("kept")["session"]
snapshot(c)
c.api("Acquire", {"session": session, "counter": 2, "have": 1, "shards": ["lost"]})
roll_back(c, reboot=False)
c.up()
c.vouch(3, 2)
c.healthy()
code, _ = c.call(c.leader(), "Acquire", {"session": session, "counter": 3, "have": 2, "shards": ["next"]})
if code == "OUT_OF_ORDER":
    end(1, "the session lives on, and its next acquire is out of order")
end(0 if code == "SESSION_ENDED" else 2, f"the next acquire got {code}")
