"""A server is removed while it is down, and a key is revoked. The server then starts where it cannot reach the others."""

from cluster import *

c = Cluster()
secret, id = c.new_key("admin")
gone = next(n for n in c.servers if n != c.leader())
if CONTROL:
    c.must("key", "revoke", id)
c.kill(gone)
c.must("member", "remove", gone)
if not CONTROL:
    c.must("key", "revoke", id)
for n in c.servers:
    if n != gone:
        c.kill(n)
c.start(gone)
time.sleep(5)
c.key = secret
code = c.get(gone, "/debug/pprof/heap?debug=1")[0]
verdict(code == 200, f"the removed server answered the revoked key with {code}")
