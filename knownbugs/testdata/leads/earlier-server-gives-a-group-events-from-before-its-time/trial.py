"""A group is moved to a time still to come, at a server of the earlier release. In the control the upgrade is over."""

from cluster import *

c = Cluster(program=release("b4c77bc"))
c.must("group", "create", "g", "--prefix", "s/", "--shares", 1)
if CONTROL:
    c.upgrade()
    c.finish()
else:  # the upgrade has reached server 3
    c.kill(3, signal.SIGTERM)
    c.start(3, binary=BIN)
    c.healthy()
c.must("member", "transfer", 1)  # so that no later release answers for it
later = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
c.must("group", "seek", "g", "--since", later, "--addr", c.door(1), "--no-discovery")
c.put("s/1", [b"an hour too early"])
request = {"group": "g", "position": c.api("Describe", {"shard": "g/0"})["cursor"]}
got = until(lambda: [e for s in c.api("Feed", request).get("streams", []) for e in s["events"]], 5)
end(1 if got else 0, f"the group got {len(got)} events from an hour before its time")
