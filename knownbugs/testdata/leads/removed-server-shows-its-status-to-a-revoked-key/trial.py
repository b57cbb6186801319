"""A server is removed while it is paused, and a key is then revoked. The server goes on alone, and that key asks for its status.
In the control the key is revoked before the pause."""

from cluster import *

c = Cluster()
ENV["DRIFTPROOF_KEY"] = c.must("key", "create", "admin", "--role", "admin").split()[-1]
leaked = c.must("key", "create", "leaked", "--role", "read").split()[-1]
if CONTROL:
    c.must("key", "revoke", 2)
time.sleep(2)
c.kill(3, signal.SIGSTOP)
for i in 1, 2:  # so that no news waits in its sockets
    c.kill(i)
    c.start(i)
need(lambda: c.cli("member", "remove", 3)[0] == 0, 60, "the removal")
if not CONTROL:
    c.must("key", "revoke", 2)
for i in 1, 2:
    c.kill(i)
c.kill(3, signal.SIGCONT)
shown = until(lambda: c.call(3, "Status", {}, headers={"Authorization": "Bearer " + leaked})[0] is None, 15)
end(int(shown), f"the revoked key was {'shown the status' if shown else 'refused'}")
