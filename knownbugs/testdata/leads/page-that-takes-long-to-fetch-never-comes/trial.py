"""A Go reader asks for 3 MB of archived events, from a bucket that takes 1.5 s for each request. In the control it takes 0.1 s."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"])
c.put("s", [b"event-" + noise(1000) for _ in range(3000)])
c.archive()
s3.fault = lambda method, key: time.sleep(0.1 if CONTROL else 1.5) if key.endswith(".run") else None
rc, out = c.cli("read", "s", "--timeout=100s", limit=110)
if events := out.count("event-"):
    end(0, f"the reader got {events} events")
end(1, "the reader got no event in 100 s")
