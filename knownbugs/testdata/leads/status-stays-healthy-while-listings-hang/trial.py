"""The bucket answers all requests but listings, and an erasure begins. In the control it answers those too."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1)
c.put("s", [noise(1000) for _ in range(100)])
c.archive()
if not CONTROL:
    s3.fault = lambda method, key: None if key else time.sleep(9999)
c.must("trim", "s", "--before", 5)
c.must("erase", "--no-wait")
if until(lambda: c.cli("erase", "--resume", limit=2)[0] == 0 or "is healthy" not in c.cli("status")[1], 100):
    end(0, "the erasure has ended, or the status says why not")
end(1, "the erasure has waited for 100 s, and the status is healthy")
