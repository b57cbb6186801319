"""A group has been told to skip a gap, and has not yet passed it when the leader changes."""

from gap import *

c = Cluster()
nodes = c.add_set()
c.must("set", "drain", 0)
c.must("group", "create", "g", "--prefix", "s/", "--shares", 1)
c.put("s/a", lines("a", 1, 4))
c.must("erase")
time.sleep(2)
lose(c, nodes, lambda: c.put("s/a", lines("a", 4, 7)))
c.must("set", "accept-loss", "--accept-risk")
c.healthy()
c.put("s/a", lines("a", 7, 9))
c.must("group", "skip", "g", "--trimmed")
ask = lambda: c.call(1, "Feed", {"group": "g", "part": 0})[0]
assert ask() is None
if not CONTROL:
    l = c.leader()
    c.kill(l, signal.SIGTERM)
    c.start(l)
    c.healthy()
code = ask()
end(int(code == "TRIMMED"), f"the skip let the share's page through, and the same request later gave {code or 'a page'}")
