"""One bit of an archived object is wrong, and `verify` runs. In the control the object is gone."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1)
c.put("s", [noise(4000) for _ in range(50)])
c.archive()
((name, data),) = [(name, bytearray(data)) for name, data in list(s3.objects.items()) if len(data) > 100_000]
data[len(data) // 2] ^= 1
s3.objects[name] = bytes(data)
if CONTROL:
    del s3.objects[name]
code = c.show("verify")[0]
assert c.cli("read", "s", limit=20)[0] != 0, "the events can still be read"
end(int(code == 0), f"verify {'passed' if code == 0 else 'failed'} while events could not be read")
