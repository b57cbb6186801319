"""A bucket with four full backups is over its quota, and refuses every upload but no delete. In the control it takes uploads."""

from cluster import *
from s3 import S3

s3, c = S3(), Cluster(servers=1)
for _ in range(4):
    c.put("s", [noise(1000) for _ in range(200)])
    c.must("backup", "--to", s3.url, "--full")
before = s3.size()
if not CONTROL:
    s3.refuse_uploads()
code, _ = c.show("backups", "prune", s3.url, "--keep", 1)
end(0 if s3.size() < before / 2 else 1, f"the prune exited with {code}, and left {s3.size()} of {before} bytes")
