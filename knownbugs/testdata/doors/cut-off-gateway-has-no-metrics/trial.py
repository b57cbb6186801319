"""A gateway that Prometheus scrapes is cut off from the servers' peer ports, while the cluster has a leader."""

from dp import *

c = Cluster()
c.gateway(wrap=["setpriv", "--regid", "4242", "--clear-groups"])
key = c.new_key("prometheus", "monitor")
if c.get("/metrics", key=key, port=7420)[0] != 200:
    raise SystemExit("set-up: the first scrape failed")
ports = ", ".join(c.peer(i).split(":")[1] for i in ([c.leader()] if CONTROL else c.procs))
subprocess.run(
    ["nft", "-f", "-"],
    check=True,
    text=True,
    input=f"table ip t {{ chain o {{ type filter hook output priority 0; meta skgid 4242 tcp dport {{ {ports} }} drop; }}; }}\n",
)
time.sleep(5)
for _ in range(5):
    status, _, body = c.get("/metrics", key=key, port=7420)
    if b"driftproof_door_in_touch 0" in body:
        verdict(False, "the scrape shows driftproof_door_in_touch 0")
verdict(True, f"5 scrapes of the gateway gave {status}: {body[:130].decode()}")
