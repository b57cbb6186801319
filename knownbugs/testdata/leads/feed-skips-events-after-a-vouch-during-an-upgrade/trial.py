"""A feed has saved its position. The disks go back, the operator vouches, and the log grows back. In the control the upgrade was finished."""

from cluster import *

c = Cluster(program=release("b4c77bc"))
c.upgrade()
if CONTROL:
    c.finish()
c.put("first", [b"x"])
snapshot(c)
for _ in range(10):
    c.put("lost", [b"given up by the vouch"])
c.must("feed", "--position-file", WORK + "/position")
roll_back(c, reboot=False)
c.up()
c.vouch(3, 2)
for _ in range(30):
    c.put("new", [b"confirmed after the vouch"])
code, out = c.cli("feed", "--position-file", WORK + "/position")
got = re.findall(r"(?m)^new\t", out)
if code == 0 and len(got) < 30:
    end(1, f"the feed resumed with no error, and skipped {30 - len(got)} of 30 events")
end(0, f"the feed gave {code}: {out[-200:]!r}")
