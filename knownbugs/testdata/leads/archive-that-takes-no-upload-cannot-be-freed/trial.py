"""The archive is over its quota, and refuses every upload but no delete. All its events are trimmed. In the control it takes uploads."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"])
c.put("s", [noise(10_000) for _ in range(200)])
c.archive()
before = s3.size()
if not CONTROL:
    s3.refuse_uploads()
c.must("trim", "s", "--all")
if until(lambda: s3.size() < before / 2, 45):
    end(0, f"the archive went from {before} to {s3.size()} bytes")
end(1, f"45 s after the trim, the archive still has {s3.size()} of {before} bytes")
