"""A follower is paused while the others go on. /readyz is asked as it wakes, still cut off."""

from cluster import *

c = Cluster()
f, wrong, rounds = c.followers()[0], 0, 3
for i in range(rounds):
    assert until(lambda: c.get(f, "/readyz")[0] == 200, 30)
    conn, rest = c.connect(f), {"DRIFTPROOF_ADDR": c.addrs([n for n in c.servers if n != f])}
    conn.request("GET", "/readyz")
    conn.getresponse().read()
    if not CONTROL:
        c.pause(f)
    c.cut(f)
    c.must("append", "s", "--no-discovery", input=b"event\n" * 20000, env=rest)
    time.sleep(8)
    conn.request("GET", "/readyz")
    c.resume(f)
    r = conn.getresponse()
    say(r.status, r.read())
    wrong += r.status == 200
    c.heal(f)
verdict(wrong, f"/readyz gave 200 in {wrong} of {rounds} tries, on a server that had heard no leader for 8 s and lacked 20,000 events")
