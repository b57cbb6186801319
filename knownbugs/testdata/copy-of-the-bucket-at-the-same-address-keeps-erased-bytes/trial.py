"""The operator copies the bucket, claim and all, and points the same address at the copy. In the control the archive stays."""

from cluster import *
from s3 import S3

s3 = S3()
first, secret = s3.objects, noise(100_000)
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1)
c.put("s", [secret])
c.archive()
holds = lambda: any(secret[:1000] in o for o in list(first.values()))
assert holds()
if not CONTROL:
    s3.objects = dict(first)
c.must("trim", "s", "--all")
c.must("erase")
end(1 if holds() else 0, f"the erasure has ended, and the first bucket {'still has' if holds() else 'no longer has'} the event")
