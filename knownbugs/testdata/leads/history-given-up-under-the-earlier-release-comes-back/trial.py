"""Two servers are vouched for on old disks while the third is away, and all three then start. In the control the vouch follows the upgrade."""

from cluster import *

c = Cluster(program=release("b4c77bc"))
c.put("s", [b"one"])
snapshot(c)
for _ in range(3):  # each restart adds a term to the history that will be given up
    c.put("s", [b"given up"])
    c.down()
    c.up()
    c.healthy()
c.put("other", [b"x"])
c.must("trim", "other", "--all")
c.must("erase")  # after which the log begins at a snapshot. Without one, the histories mix or there is no leader
c.down()
roll_back(c, [1, 2])
if CONTROL:
    c.bin = BIN
c.up([1, 2])
c.vouch(1, 2)
c.put("s", [b"confirmed after the vouch"])
c.down()
for i in c.servers:  # a power cut
    shutil.rmtree(c.witness(i))
c.bin = BIN
c.up()
code, events = c.cli("read", "s", "--timeout", "20s")
if code != 0:
    raise RuntimeError("the read failed: " + events)
if events != "one\nconfirmed after the vouch":
    end(1, f"the history that was given up is back: {events!r}")
end(0, f"the new history stands: {events!r}")
