"""Every server boots from an earlier image of its whole machine. In the control the records survive."""

from cluster import *

c = Cluster()
c.put("s", [b"one"])
shutil.copytree(WORK + "/state", WORK + "/old-state")
snapshot(c)
first = c.put("s", [b"two"])
roll_back(c)
if not CONTROL:
    shutil.rmtree(WORK + "/state")
    os.rename(WORK + "/old-state", WORK + "/state")
c.up()
code, second = c.cli("append", "s", "--timeout", "15s", input=b"other\n")
if code == 0 and second == first:
    end(1, f"number {first} was confirmed for two events")
end(0, f"the second append gave {code}: {second[-200:]!r}")
