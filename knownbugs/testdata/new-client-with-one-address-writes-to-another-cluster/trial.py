"""Another cluster has taken a client's only address. In the control the client is given the id that it expects."""

from cluster import *


class Stranger(Cluster):
    id = "stranger"

    def disk(self, i):
        return f"{WORK}/stranger{i}"

    def folder(self, i):
        return self.disk(i)


c = Cluster(servers=1)
worker = ["append", "s", *(["--expect-cluster", c.id] if CONTROL else [])]
c.must(*worker, input=b"one\n")
c.down()
stranger = Stranger(servers=1)
c.cli(*worker, input=b"two\n")
if "two" in stranger.must("read", "s"):
    end(1, "the append was stored in the other cluster")
end(0, "the other cluster has nothing")
