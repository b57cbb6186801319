"""A server misses a recovery that loses commits, and returns as the others reboot. In the control it returns before."""

import shutil
import time

from cluster import CONTROL, Cluster, end, need, roll_back, snapshot

c = Cluster()
c.put("a", [b"1"])
snapshot(c)
for _ in range(30):
    c.put("a", [b"lost"])
time.sleep(0.5)
roll_back(c)
c.up([1, 2])  # Server 3 stays down.
for i in 1, 2:
    need(lambda i=i: c.cli("member", "vouch", i, "--accept-risk", "--longest-lease", "0s")[0] == 0, 30, "a vouch")
c.put("a", [b"after the recovery"])  # The new log is still shorter than the lost one.
if CONTROL:
    c.start(3)
    time.sleep(1)
    c.healthy()
    c.put("a", [b"with server 3"])
c.down()
for i in c.servers:
    shutil.rmtree(c.witness(i), ignore_errors=True)
c.up()
if c.show("status", "--wait", "--timeout", "20s")[0] != 0:
    end(1, "BUG: all three servers are up, and they wait for a vouch for a loss that was accepted before")
end(0, "the cluster came back by itself")
