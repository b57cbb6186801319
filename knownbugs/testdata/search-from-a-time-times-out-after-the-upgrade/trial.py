"""Events from before the upgrade lie in a slow archive. A read asks for the last few seconds. In the control there was no upgrade."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1, program=BIN if CONTROL else release("b4c77bc"))
for _ in range(10):
    c.put("s", [noise(10_000) for _ in range(200)])
c.archive()
s3.speed = 200_000
c.upgrade()
if not CONTROL:
    c.finish()
time.sleep(2)
since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
c.put("s", [b"new"])
code, out = c.cli("read", "s", "--since", since, limit=30)
assert code != 0 or out == "new", out[:200]
end(0 if code == 0 else 1, "the read gave the new event" if code == 0 else f"the search for a time had no answer: {out[:200]!r}")
