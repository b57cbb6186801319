"""A gateway's certificate is revoked, and a client then dials that gateway. In the control the CA is replaced as well."""

from cluster import *

c = Cluster(gateways=1)
c.must("cert", "revoke", f"{c.etc}/gateway-1")
assert until(lambda: c.get(21, "/readyz")[0] == 503, 30), "the servers still admit the gateway"
ca = c.etc + "/ca.pem"
if CONTROL:
    sh(f"cp -a {c.etc} {WORK}/new; rm -r {WORK}/new/gateway-1")
    for step in "new-ca", "renew", "drop-old-ca":
        c.must("cert", step, WORK + "/new")
    ca = WORK + "/new/ca.pem"
err = c.cli("status", "--addr", c.addrs([21]), "--ca", ca, "--timeout", "3s")[2]
say(err)
c.tls = ssl.create_default_context(cafile=ca)
code, text = c.get(21, "/livez")
assert (code == 200) == ("x509" not in err), f"the Go client and the HTTP client differ: {err} {text}"
verdict(code == 200, "clients accepted the revoked certificate" if code == 200 else "clients refused the certificate")
