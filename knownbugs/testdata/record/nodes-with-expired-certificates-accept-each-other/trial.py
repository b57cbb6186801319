"""All certificates expire, and a follower restarts with its own. In the control the other servers have been given new ones."""

from cluster import *

c = Cluster()
old = c.followers()[0]
c.must("cert", "renew", c.etc, "--lifetime", "5s")
sh(f"cp -a {c.etc}/{c.name(old)} {WORK}/expired")
for n in c.servers:
    c.kill(n)
time.sleep(7)
if CONTROL:
    c.must("cert", "renew", c.etc)
    sh(f"cp -a {WORK}/expired/. {c.etc}/{c.name(old)}")
for n in c.servers:
    c.start(n)
c.tls.check_hostname, c.tls.verify_mode = False, ssl.CERT_NONE  # only what the nodes accept is in question
assert until(lambda: all(c.get(n, "/readyz")[0] == 200 for n in c.servers if n != old), 30), "the other servers are not ready"
joined = until(lambda: c.get(old, "/readyz")[0] == 200, 15)
verdict(joined, f"the server with an expired certificate was {'accepted' if joined else 'refused'}")
