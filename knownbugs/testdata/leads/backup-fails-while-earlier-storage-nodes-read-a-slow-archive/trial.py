"""The servers are upgraded, and a set's nodes are not. Its run is in an archive that gives 300 kB/s. In the control they are upgraded."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1, program=release("b4c77bc"))
c.upgrade()
nodes = c.add_set()
c.must("set", "drain", 0)
c.put("s", [noise(10_000) for _ in range(300)])
c.archive(nodes, set=1)
for i in nodes:  # which also empties their caches
    c.kill(i, signal.SIGTERM)
    c.start(i, binary=BIN if CONTROL else release("b4c77bc"))
    c.healthy()
s3.speed = 300_000
code, out = c.show("backup", WORK + "/backup", limit=60)
end(0 if code == 0 else 1, "the backup was taken" if code == 0 else f"a backup of 3 MB was not taken: {out[-200:]!r}")
