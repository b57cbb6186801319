"""Every server boots from an earlier image of its disk. In the control the witnesses survive."""

from cluster import *

c = Cluster()
c.put("s", [b"one"])
snapshot(c)
first = c.put("s", [b"two"])
roll_back(c, reboot=not CONTROL)
c.up()
code, second = c.cli("append", "s", "--timeout", "15s", input=b"other\n")
if code == 0 and second == first:
    end(1, f"number {first} was confirmed for two events")
end(0, f"the second append gave {code}: {second[-200:]!r}")
