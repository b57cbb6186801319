"""Another bucket answers at the archive's address for a while. In the control the right one has taken an upload before that."""

from cluster import *
from s3 import S3

s3 = S3()
right, wrong = s3.objects, {}
c = Cluster(["--archive", s3.url, "--archive-after", "1s"])
if CONTROL:
    c.put("earlier", [noise(4000) for _ in range(50)])
    c.archive()
s3.objects = wrong
c.put("s", [noise(4000) for _ in range(50)])
c.archive(required=not CONTROL)
s3.objects = right
c.down()  # which empties the caches
c.up()
code, out = c.cli("read", "s", "--timeout", "15s")
if code != 0 and any(len(o) > 100_000 for o in wrong.values()):
    end(1, f"the only copy of 50 events is in the wrong bucket: {out[-200:]!r}")
assert code == 0 and len(out.splitlines()) == 50, out[-300:]
end(0, "all 50 events can be read")
