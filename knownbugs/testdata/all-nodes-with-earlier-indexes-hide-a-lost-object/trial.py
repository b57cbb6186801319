"""The archive goes back to before an erasure rewrote its object, and no node has fetched the new object's index.
In the control one node has."""

from cluster import *
from s3 import S3

s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"])
nodes = c.add_set()
c.must("set", "drain", 0)
for stream in "ab":
    c.put(stream, [noise(3000) for _ in range(30)])
c.archive(nodes, 1)
nightly, behind = dict(s3.objects), nodes[1:] if CONTROL else nodes


def indexes(i):
    """Returns a node's indexes of the objects that have events."""
    return [f for f in files(c.folder(i) + "/sets/1/runs") if f.endswith(".index") and "-0e-" not in f]


earlier = {f: open(f, "rb").read() for i in behind for f in indexes(i)}
c.must("trim", "b", "--before", 6)  # too little for the nodes to rewrite the object by themselves
c.must("erase")
for i in nodes:
    c.kill(i, signal.SIGTERM)
for f in [f for i in behind for f in indexes(i)]:
    os.remove(f)
for f, data in earlier.items():
    with open(f, "wb") as index:
        index.write(data)
s3.objects = {k: v for k, v in s3.objects.items() if "-0e-" in k or not k.endswith(".run")} | nightly
c.up(nodes)
need(lambda: "does not exist" in c.cli("status")[1], 40, "a status that names the object")
need(lambda: c.show("set", "accept-loss")[0] == 0 and c.show("set", "accept-loss", "--accept-risk")[0] == 0, 30, "the acceptance")
if c.cli("status", "--wait", "--timeout=30s")[0] == 0:
    end(0, "the cluster is healthy")
c.must("erase")
c.healthy()
end(1, "the cluster stayed degraded until an erasure")
