"""A recovery before `upgrade finish` loses event 2, and its number is used again. A reader that saw it goes on from 3, with no mark.
In the control the upgrade is finished first."""

from cluster import *

c = Cluster(program=release("7cd8212f"))
c.put("s", [b"one"])
c.upgrade()
if CONTROL:
    c.finish()
snapshot(c)
c.put("s", [b"lost"])
roll_back(c, reboot=False)
c.up()
c.vouch(1, 2)
need(lambda: c.cli("append", "s", input=b"two\nthree\n")[0] == 0, 60, "an append after the recovery")
code, out = c.show("read", "s", "--from", 3)
assert code != 0 or out == "three", out
end(int(code == 0), "the read skipped the new event 2" if code == 0 else "the read was refused")
