"""A restore waits for an hour, until `reopen` ends that. A recovery follows, with no reboot. The control gives the restore a short lease."""

import time

from cluster import CONTROL, WORK, Cluster, Restored, end, need, roll_back, snapshot

c = Cluster()
c.put("s", [b"one"])
c.must("backup", "--to", WORK + "/repo")
c.down()
c = Restored(WORK + "/repo", lease=["--longest-lease=1s"] * CONTROL)
if not CONTROL:
    c.must("reopen", "--longest-lease=1s")
c.healthy()
c.put("s", [b"two"])
snapshot(c)
c.put("s", [b"three"])
roll_back(c, reboot=False)
c.up()
time.sleep(2)
for i in c.servers:
    need(lambda i=i: c.cli("member", "vouch", i, "--accept-risk")[0] == 0, 30, "a vouch")
need(lambda: "opens no session" in c.cli("status")[1], 20, "the wait")
if "opens no session for another 1h" in c.show("status")[1]:
    end(1, "BUG: the recovery waits for an hour that `reopen` had ended")
end(0, "the recovery waits only for the leases that there were")
