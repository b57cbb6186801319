"""A stream outgrows its limit during a long sweep. In place of millions of streams, 100 in a slow archive make the sweep long,
and the server's clock runs ten times as fast. In the control the archive is quick."""

from concurrent.futures import ThreadPoolExecutor

from cluster import *
from s3 import S3

s3 = S3()
clock("--reset")
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1)
fill = lambda shard: c.put(shard, [noise(4000) for _ in range(400)])
list(ThreadPoolExecutor(4).map(fill, [f"s/{i}" for i in range(100)]))
c.archive()
c.roll()  # which empties the cache
if not CONTROL:
    s3.fault = lambda *_: time.sleep(1.2)
c.must("retention", "set", "s/", "--prefix", "--max-bytes", "100KiB")
time.sleep(3)
fill("s/late")
clock("--rate=9")
if until(lambda: c.call(1, "Read", {"shard": "s/late", "from": 1})[0] == "TRIMMED", 66):
    end(0, "the stream was trimmed in time")
end(1, "after 11 minutes by the server's clock, the stream still has 15 times its limit")
