from dp import *

c = Cluster()
c.must("member", "transfer", 1)
lease, _ = c.lease(1, "s")
time.sleep(1)
c.must("status", "--wait")
# One byte of one packet of entries, from the leader to server 2. The control changes one that a checksum covers.
at, value = (20, 0x55) if CONTROL else (4, 5)
nft(
    "table inet t { chain o { type filter hook output priority 0; meta skgid 1001 tcp dport 7452 @ih,16,24 == 0 @ih,40,8 == 3 "
    f"limit rate 1/day burst 1 packets @ih,{8 * at},8 set {value} counter; }}; }}"
)
for seq in range(1, 21):
    if c.append(1, lease, seq, b"event")[0] != 200:
        raise SystemExit("set-up: an append failed")
    time.sleep(0.05)
if "packets 1 " not in subprocess.run(["nft", "list", "table", "inet", "t"], capture_output=True, text=True).stdout.split("counter")[1]:
    raise SystemExit("set-up: no packet was changed")
nft("delete table inet t")
time.sleep(3)
rc, _ = c.show("status", "--wait", "--timeout", "40s")
if rc != 0:
    c.kill(3)
    stored = until(lambda: c.append(1, lease, 21, b"event")[0] == 200, 15)
    say("with server 3 down too, an append was", "stored" if stored else "not stored in 15 s")
verdict(rc != 0, "server 2 " + ("has had no entry for 40 s" if rc else "has caught up"))
