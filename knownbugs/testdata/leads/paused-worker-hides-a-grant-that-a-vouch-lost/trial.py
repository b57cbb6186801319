"""A vouch loses a grant whose answer its worker reads only after its next renewal. In the control it has read it before."""

from cluster import *

c = Cluster()
session = c.lease("dock")["session"]
snapshot(c)
lost = c.api("Acquire", {"session": session, "counter": 2, "have": 1, "shards": ["gate"]})["version"]
roll_back(c, reboot=False)
c.up()
c.vouch(3, 2)
c.healthy()
c.must("revoke", "dock")  # this change gets the version of the lost one
try:
    c.api("Renew", {"session": session, "number": 1, "have": lost if CONTROL else 1})
    c.api("Renew", {"session": session, "number": 2, "heard": 1, "have": lost})
except RuntimeError as refusal:
    end(0 if "SESSION_ENDED" in str(refusal) else 2, str(refusal))
end(1, "the worker is renewed with a grant that was lost")
