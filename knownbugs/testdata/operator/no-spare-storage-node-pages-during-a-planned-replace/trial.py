from op import *

c = Cluster()
nodes = c.add_set()
c.must("set", "drain", "0")
for k in range(8):
    c.must("append", f"dock-{k}", input=b"".join(os.urandom(4000).hex().encode() + b"\n" for _ in range(1000)))
c.must("erase")  # seals the events, so that a new node must copy them
(new,) = c.enroll("storage")
# A narrow link stands in for a set that takes over ten minutes to copy.
nft(
    "table inet t { chain o { type filter hook output priority 0; meta skgid %d tcp dport 7450 ct mark set 1; ct mark 1 tcp sport 7450 limit rate over 300 kbytes/second drop; }}"
    % (1000 + new)
)
c.start(new)
p = Prometheus(c, c.servers + nodes + [new])
if not CONTROL:
    spawn("replace", BIN, "set", "replace", nodes[0], c.spec(new), env=c.env)
time.sleep(15)
paged = any(a[0] == "NoSpareStorageNode" for a in p.firing())
c.show("set", "list")
survives = []
for i in nodes + [new]:
    c.kill(i)
    time.sleep(2)
    survives.append(c.cli("append", "dock-1", "--timeout", "6s", input=b"x\n", limit=15)[0] == 0)
    c.start(i)
    time.sleep(4)
verdict(
    paged and all(survives),
    f"the alert {'pages' if paged else 'is quiet'}, and appends go on without each of the four nodes in turn: {survives}",
)
