"""A bucket begins to list new objects three minutes late, or in the control half a minute. The server's clock runs ten times as fast."""

from cluster import *
from s3 import S3

s3 = S3()
clock("--reset")
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1)
c.put("s", [noise(100_000)])
c.archive()
s3.lag = (30 if CONTROL else 180) / 10
c.put("s", [event := noise(100_000)])
c.cut(16)
clock("--rate=9")
if until(lambda: any(event[:1000] in o for o in list(s3.objects.values())), 60):
    end(0, "the run was archived")
end(1, "after ten minutes by the server's clock, the run is not in the bucket")
