"""After a recovery, a stream is trimmed up to the number that a reader saved with no mark. The control has no trim."""

from cluster import CONTROL, Cluster, end, need, roll_back, snapshot

c = Cluster()
c.put("s", [b"kept"])
snapshot(c)
c.put("s", [b"lost", b"lost"])
assert len(c.must("read", "s").split()) == 3  # so the reader saves the number 4
roll_back(c)
c.up()
c.vouch(1, 2)
need(lambda: c.cli("reopen", "--longest-lease", "0s")[0] == 0, 30, "the reopening")
c.put("s", [b"new2", b"new3", b"new4"])
if not CONTROL:
    c.must("trim", "s", "--before", 4)
if c.show("read", "s", "--from", 4)[0] == 0:
    end(1, "BUG: a read with no mark began past the fork, and was not refused")
end(0, "the read was refused")
