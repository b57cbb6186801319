"""A new node copies a set over a slow link. The node that it replaces and one other are killed. The control spares the other."""

from secured import *

c = Secured(sets=1)
c.must("set", "drain", 0)
c.put("t", [noise(100_000) for _ in range(100)])
c.must("backup", f"{WORK}/backup", "--new-folder")  # which seals the events
old, other, new = 4, 5, 7
c.wire(new)
sh(f"tc qdisc add dev v{new} root tbf rate 1mbit burst 4k latency 20ms")
c.must("enroll", c.etc, "--storage", c.addrs([new]), "--data-dir", c.data)
c.start(new)
time.sleep(2)
threading.Thread(target=lambda: c.cli("set", "replace", old, f"{new}={c.peer(new)}", limit=120), daemon=True).start()
assert until(lambda: "joining" in c.must("set", "list"), 20), "the replacement did not begin"
c.put("t", [b"x"])
for n in [old] if CONTROL else [other, old]:
    c.kill(n)
    time.sleep(1)
code = c.cli("append", "t", input=b"x\n", limit=20)[0]
end(code != 0, f"an append was {'not ' if code != 0 else ''}confirmed in 20 s, with a majority of the next members up")
