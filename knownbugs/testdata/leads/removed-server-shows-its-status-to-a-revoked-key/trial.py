"""A server is removed while it is down, and a key is then revoked. The server starts alone, and that key asks for its status.
In the control the key is revoked before the server stops."""

from cluster import *

c = Cluster()
ENV["DRIFTPROOF_KEY"] = c.must("key", "create", "admin", "--role", "admin").split()[-1]
leaked = c.must("key", "create", "leaked", "--role", "read").split()[-1]
if CONTROL:
    c.must("key", "revoke", 2)
time.sleep(2)
c.kill(3, signal.SIGTERM)
c.must("member", "remove", 3)
if not CONTROL:
    c.must("key", "revoke", 2)
c.down()
c.start(3)
shown = until(lambda: c.call(3, "Status", {}, headers={"Authorization": "Bearer " + leaked})[0] is None, 15)
end(int(shown), f"the revoked key was {'shown the status' if shown else 'refused'}")
