"""A follower is cut off, and events are trimmed. Then a stale read with an outage key goes to it."""

from cluster import *

c = Cluster(flags=["--outage-keys", "all"])
leader, (f, _) = c.leader(), c.followers()
c.put("t", ["secret"] * 5)
c.ok(f, "Read", {"shard": "t"})
if not CONTROL:
    c.cut(f)
c.command(leader, "Trim", {"shard": "t", "before": 6})
time.sleep(12)
trimmed = seqs(c.call(f, "Read", {"shard": "t", "from": 1, "stale": True})[1])
verdict(trimmed, f"12 s after the trim, a stale read gave {len(trimmed)} trimmed events")
