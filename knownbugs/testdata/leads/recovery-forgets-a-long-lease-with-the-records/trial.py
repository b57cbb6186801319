"""A worker has a lease of ten minutes. Two servers boot from older images, and are vouched for. In the control their records survive."""

from cluster import *

c = Cluster()
c.put("s", [b"one"])
shutil.copytree(WORK + "/state", WORK + "/old-state")
snapshot(c)
c.lease("s")
granted = time.time()
time.sleep(2)
roll_back(c)
if not CONTROL:
    shutil.rmtree(WORK + "/state")
    os.rename(WORK + "/old-state", WORK + "/state")
c.up([1, 2])
c.vouch(1, 2)
c.start(3)
if until(lambda: c.show("append", "s", input=b"two\n")[0] == 0, 40):
    end(1, f"the shard was granted again {time.time() - granted:.0f} s into a lease of 600 s")
end(0, "the shard was not granted again")
