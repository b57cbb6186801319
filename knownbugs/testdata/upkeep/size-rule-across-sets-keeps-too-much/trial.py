"""A size rule on a stream that lies in two sets."""

from cluster import *

c = Cluster()
c.must("retention", "set", "log", "--max-bytes", "500")
c.put("log", [b"x"])
if not CONTROL:
    c.add_set()
    c.must("set", "drain", 0)
c.put("log", [b"y" * 500])
kept = lambda: sum(map(len, c.must("read", "log").split("\n")))
until(lambda: kept() <= 500, 30)
end(1 if kept() > 500 else 0, f"with a limit of 500 bytes, the stream keeps {kept()}")
