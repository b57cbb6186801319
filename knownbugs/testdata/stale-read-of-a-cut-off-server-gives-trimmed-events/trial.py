"""A follower is cut off, and events are trimmed. Then a stale read with an outage key goes to it."""

from secured import *

c = Secured(flags=["--outage-keys", "all"])
leader = c.leader()
follower = leader % 3 + 1
c.put("t", [b"secret"] * 5)
need(lambda: c.call(follower, "Read", {"shard": "t"})[0] is None, 60, "a read of the follower")
if not CONTROL:
    c.isolate(follower)
c.must("trim", "t", "--before", 6, "--addr", c.door(leader), "--no-discovery")
time.sleep(12)
trimmed = c.call(follower, "Read", {"shard": "t", "from": 1, "stale": True})[1].get("events", [])
end(bool(trimmed), f"12 s after the trim, a stale read gave {len(trimmed)} trimmed events")
