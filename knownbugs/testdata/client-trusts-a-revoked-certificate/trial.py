"""A gateway's certificate is revoked, and a client then dials that gateway. In the control the CA is replaced as well."""

from secured import *

c = Secured(gateways=1)
[gateway] = c.gateways
c.must("cert", "revoke", f"{c.etc}/gateway-1")
need(lambda: c.get(gateway, "/readyz")[0] == 503, 30, "the servers' refusal of the gateway")
ca = c.etc + "/ca.pem"
if CONTROL:
    sh(f"cp -a {c.etc} {WORK}/new; rm -r {WORK}/new/gateway-1")
    for step in "new-ca", "renew", "drop-old-ca":
        c.must("cert", step, WORK + "/new")
    ca = WORK + "/new/ca.pem"
said = c.show("status", "--addr", c.door(gateway), "--ca", ca, "--timeout", "3s")[1]
c.tls = ssl.create_default_context(cafile=ca)
code, text = c.get(gateway, "/livez")
assert (code == 200) == ("x509" not in said), f"the Go client and the HTTP client differ: {said} {text}"
end(code == 200, "clients accepted the revoked certificate" if code == 200 else "clients refused the certificate")
