"""One follower's disk has no room for the log of a whole window, or in the control it has. Then every event is trimmed."""

from cluster import *

c = Cluster(before=lambda c, i: tmpfs(c.disk(i), 380 if i == 3 and not CONTROL else 3000))
c.must("member", "transfer", 1)
events = [noise(200_000) for _ in range(100)]
for _ in range(35):
    c.put("large", events)
c.must("trim", "large", "--all")
if c.cli("status", "--wait", "--timeout", "45s")[0] == 0:
    end(0, "the follower has its reserve again")
subprocess.run(["mount", "-o", "remount,size=3000m", c.disk(3)], check=True)
c.healthy()
end(1, "45 s after the trim, only a larger disk gave the follower its reserve")
