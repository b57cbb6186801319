"""A named producer runs through `upgrade finish`, and relays an event that a recovery loses. In the control it opens afterward."""

import subprocess

from cluster import (
    BIN,
    CONTROL,
    ENV,
    Cluster,
    end,
    need,
    release,
    roll_back,
    snapshot,
    spawn,
)

c = Cluster(program=release("7cd8212f"))
ENV["DRIFTPROOF_ADDR"] = ",".join(map(c.door, c.servers))
c.must("inbox", "create", "in", "--partitions", 1)
c.upgrade()
if CONTROL:
    c.finish()
relay = spawn(BIN, "publish", "in", "--producer", "outbox", stdin=subprocess.PIPE, bufsize=0)
c.put("outbox", [b"kept"])
relay.stdin.write(b"kept\n")
need(lambda: "kept" in c.must("read", "in/0"), 10, "the first publish")
if not CONTROL:
    c.finish()
snapshot(c)
c.put("outbox", [b"lost"])
roll_back(c)
relay.stdin.write(b"lost\n")
relay.stdin.close()
c.up()
c.vouch(1, 2)
need(lambda: c.cli("reopen", "--longest-lease", "0s")[0] == 0, 30, "the reopening")
relay.wait(60)
assert "lost" not in c.show("read", "outbox")[1]
if "lost" in c.show("read", "in/0")[1]:
    end(1, "BUG: a named producer went on after a recovery, and stored an event of the lost history")
end(0, "the recovery stopped the producer")
