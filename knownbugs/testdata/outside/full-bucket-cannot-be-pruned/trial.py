"""The bucket has reached its quota. It refuses every upload, and still takes deletes."""

from cluster import *
from s3 import S3

s3, c = S3(), Cluster()
repository = s3.url("backups")
for _ in range(4):
    c.put("scans", [noise(1000) for _ in range(1000)])
    c.must("backup", "--to", repository, "--full")
size = lambda: sum(map(len, s3.objects().values()))
quota = size() + (MiB if CONTROL else 0)
s3.before = lambda request: (
    request.command == "PUT"
    and size() + len(request.data) >= quota
    and request.error(400, "XMinioAdminBucketQuotaExceeded", "Bucket quota exceeded")
)
before = size()
codes = [c.show("backups", "prune", repository, "--keep", 1)[0] for _ in range(3)]
backup = c.show("backup", "--to", repository)[0]
end(
    0 if size() < before / 2 and backup == 0 else 1,
    f"three prunes exited with {codes} and left {size()} of {before} bytes; the next backup exited with {backup}",
)
