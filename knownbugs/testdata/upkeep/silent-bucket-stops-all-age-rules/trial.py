"""An age rule on streams that are not in the archive, while the bucket does not answer."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"])
began = time.time()
for _ in range(16):  # one run, whose events span some seconds
    c.put("audit", [noise(1000)])
    c.cut()
    time.sleep(0.3)
c.must("erase", "--resume")
need(lambda: all(any(f.endswith(".index") for f in c.runs(i)) for i in c.servers), 40, "archiving")
c.roll()  # so that no cache has the object, as none would have an old one
c.must("retention", "set", "audit", "--max-age", f"{int(time.time() - began) + 3}s")  # the limit is about to fall inside that run
c.must("retention", "set", "positions", "--max-age", "20s")

back = threading.Event()
if not CONTROL:
    s3.fault = lambda *_: back.wait(200) and None  # requests get no answer
    threading.Timer(45, lambda: (back.set(), say("the bucket answers again"))).start()
c.put("positions", [b"here"])
stored = time.time()
kept = lambda: c.call(1, "Read", {"shard": "positions", "from": 1})[0] != "TRIMMED"
until(lambda: not kept(), 130)
age = time.time() - stored
c.show("status")
end(
    1 if age > 30 else 0,
    f"an event on the local disks with an age limit of 20 s was {'still there after' if kept() else 'kept for'} {age:.0f} s",
)
