"""One follower loses its links to a set's nodes. Every other link works, and the clients reach all three servers."""

from harness import *

c = Cluster(7400)
nodes = c.add_set()
c.healthy()
w = Writers(c, (1, 2, 3), 32)
time.sleep(3)
if w.stuck():
    give_up("appends do not flow")
follower = c.leader() % 3 + 1
if not CONTROL:
    c.cut([follower], nodes)
time.sleep(45)
stuck = w.stuck()
status = c.show("status")[1].splitlines()[0]
c.heal()
say("after the links are back, stuck:", until(lambda: not w.stuck(), 40) and "none")
say(f"45 s after server {follower} lost its links to set 1, {len(stuck)} of {len(w.names)} shards take no appends. Status: {status}")
sys.exit(1 if stuck else 0)
