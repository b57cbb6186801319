"""A node has synced 100 events, and is away while the other two seal them. Their disks are then lost, and it returns.
In the control the upgrade was finished before."""

from cluster import *

c = Cluster(servers=1, program=release("b4c77bc"))
c.upgrade()
away, *others = c.add_set()
if CONTROL:
    c.finish()
c.must("set", "drain", 0)
c.put("s", [noise(1000) for _ in range(100)])
time.sleep(2)
c.kill(away)
c.must("backup", WORK + "/backup")  # which waits until the window is sealed
time.sleep(2)
for i in others:
    c.kill(i)
    shutil.rmtree(c.folder(i))
c.up([away, *others])
c.finish()
c.accept_loss()
kept = len(c.must("read", "s").splitlines()) if int(c.api("Describe", {"shard": "s"})["first"]) == 1 else 0
end(0 if kept == 100 else 1, f"{100 - kept} of the 100 events on a sound disk were given up")
