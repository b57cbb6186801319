"""Two servers are vouched for twice on the same old disks, the second time with their clocks a day behind. The third has the first of
those histories, and all three then start. In the control the clocks are right."""

from cluster import *

c = Cluster()
c.put("s", [b"one"])
snapshot(c)
c.put("s", [b"given up by the first vouch"])
roll_back(c, reboot=False)
c.up()
c.vouch(1, 2)
c.healthy()
for _ in range(3):
    c.put("s", [b"given up by the second vouch"])
c.put("other", [b"x"])
c.must("trim", "other", "--all")
c.must("erase")  # after which the log begins at a snapshot
c.healthy()
c.down()
roll_back(c, [1, 2])
if not CONTROL:
    c.must("clock", WORK + "/clock", "--offset=-24h")
    ENV["DRIFTPROOF_CLOCK"] = WORK + "/clock"
c.up([1, 2])
c.vouch(1, 2)
c.put("s", [b"confirmed after the vouch"])
c.down()
for i in c.servers:  # a power cut
    shutil.rmtree(c.witness(i))
c.up()
ENV.pop("DRIFTPROOF_CLOCK", None)  # or the command would print a warning
events = c.must("read", "s", "--timeout", "20s")
if events != "one\nconfirmed after the vouch":
    end(1, f"the history that was given up is back: {events!r}")
end(0, f"the new history stands: {events!r}")
