"""One size limit falls inside an archived run while the bucket gives no answer. Another is of a stream on the local disks."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1)
c.put("archived", [noise(4000) for _ in range(200)])
c.archive()
c.roll()  # which empties the cache
if not CONTROL:
    s3.fault = lambda *_: time.sleep(200)
c.put("local", [noise(4000) for _ in range(200)])
for shard in "archived", "local":
    c.must("retention", "set", shard, "--max-bytes", "100KiB")
if until(lambda: c.call(1, "Read", {"shard": "local", "from": 1})[0] == "TRIMMED", 45):
    end(0, "the local stream was trimmed")
end(1, "after 45 s, a stream on the local disks still has eight times its limit")
