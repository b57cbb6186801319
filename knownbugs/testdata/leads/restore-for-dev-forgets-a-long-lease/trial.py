"""A worker takes a lease of ten minutes after the backup, which is then restored for `dev`. In the control it takes it before."""

from cluster import BIN, CONTROL, WORK, Cluster, end, spawn, until

c = Cluster()
c.put("s", [b"one"])
if CONTROL:
    c.lease("s")
c.must("backup", WORK + "/backup")
if not CONTROL:
    c.lease("s")
c.down()
c.must("restore", WORK + "/backup", WORK + "/restored")
spawn(BIN, "dev", "--dir", WORK + "/restored")
if until(lambda: c.show("append", "s", input=b"two\n")[0] == 0, 30):
    end(1, "the shard was granted again within a lease of 600 s")
end(0, "the shard was not granted again")
