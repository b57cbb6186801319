"""A gateway's certificate is revoked while server 1 is down. The other two servers' data folders then go back in a reboot, and their records
survive. The operator vouches. In the control, server 1 is up during the revocation, and its folder goes back too."""

from secured import *

c = Secured(gateways=1)


def stores():
    return c.cli("append", "s", "--addr", c.door("gateway-1"), "--no-discovery", "--timeout=5s", input=b"x\n")[0] == 0


assert stores()
for n in c.servers:
    c.kill(n)
for n in c.servers:
    shutil.copytree(c.folder(n), c.folder(n) + ".image")
c.up(c.servers)
c.healthy()
if not CONTROL:
    c.kill("server-1")
c.show("cert", "revoke", c.setup + "/gateway-1")
time.sleep(6)
assert not stores()
for n in c.servers:
    c.kill(n)
for n in c.servers:
    shutil.rmtree(f"/dev/shm/{c.name}-{n}")  # a reboot
for n in c.servers[0 if CONTROL else 1 :]:
    shutil.rmtree(c.folder(n))
    os.rename(c.folder(n) + ".image", c.folder(n))
c.up(c.servers)
time.sleep(3)
for i in 1, 2, 3:
    need(lambda: c.show("member", "vouch", i, "--accept-risk", "--longest-lease=10s")[0] == 0, 30, "a vouch")
c.healthy()
c.put("u", [b"x"])
say("records with a bar:", [os.path.relpath(f, WORK) for f in files(WORK) if f.endswith("/barred") and os.path.getsize(f)])
say("the leader is", c.leader())
if not CONTROL and c.leader() != "server-1":
    end(2, "set-up failed: another server won the election, so run it again")
time.sleep(10)
if not until(stores, 15):
    end(0, "the gateway is still refused")
c.healthy()
c.must("member", "transfer", 2)
time.sleep(6)
say("with server 2 leading, the gateway", "stores appends" if stores() else "is refused")
end(1, "the revoked gateway stored appends again, and the status was healthy")
