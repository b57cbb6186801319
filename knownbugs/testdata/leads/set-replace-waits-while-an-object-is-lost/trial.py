"""An object is deleted from the archive, and a node of its set is replaced. In the control the object stays."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], servers=1)
nodes = c.add_set()
c.must("set", "drain", 0)
c.put("s", [noise(4000) for _ in range(50)])
c.archive(nodes, set=1)
(name,) = [name for name, data in list(s3.objects.items()) if len(data) > 100_000]
if not CONTROL:
    del s3.objects[name]
(new,) = c.enroll(1)
code, out = c.show("set", "replace", nodes[0], f"{new}={c.peer(new)}", limit=30)
assert code in (0, None), out
end(1 if code is None else 0, "after 30 s, the replacement still waits" if code is None else "the replacement ended")
