"""A vouch loses a release, and the worker then only renews. In the control the servers only restart."""

from cluster import *

c = Cluster()
lease = c.lease("dock")
session = lease["session"]
snapshot(c)
c.api("Release", {"session": session, "counter": 2, "have": 1, "leases": [{"shardId": lease["shardId"], "token": lease["token"]}]})
if CONTROL:
    c.down()
else:
    roll_back(c, reboot=False)
c.up()
if not CONTROL:
    c.vouch(3, 2)
c.healthy()
c.api("Renew", {"session": session, "number": 1, "have": 1})
if c.api("Describe", {"shard": "dock"}).get("held"):
    end(1, "the session is renewed, and holds the shard that its worker has released")
end(0, "the shard is free")
