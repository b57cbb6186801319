"""All servers are killed just after an append that the third lacks. The leader's folder is then emptied, and the second goes back to an old disk."""

from dp import *

c = Cluster()
c.must("member", "transfer", 1)
image(c, 2)
lease, seq = c.lease(1, "s")
assert c.append(1, lease, seq, b"one")[0] == 200
time.sleep(0.5)
c.procs[3].kill()
code, _ = c.append(1, lease, seq + 1, b"two")
if CONTROL:
    time.sleep(1)
c.kill(1, 2, 3)
assert code == 200
shutil.rmtree(c.folder(1))  # its witness stays
roll_back(c, 2)
c.reboot(2)
c.start(1, 2, 3)
got = until(lambda: c.read(3, "s"), 15)
verdict(bool(got) and len(got) < 2, f"two events were confirmed, and with no vouch the cluster gives {got}")
