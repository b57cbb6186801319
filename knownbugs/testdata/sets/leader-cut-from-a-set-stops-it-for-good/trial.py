"""The leader loses its links to a set's nodes. The other two servers reach all nodes, and the clients use only those two."""

from harness import *

c = Cluster(7400)
nodes = c.add_set()
c.healthy()
leader = c.leader()
others = [i for i in (1, 2, 3) if i != leader]
c.env["DRIFTPROOF_ADDR"] = ",".join(map(c.door, others))
w = Writers(c, others, flags=["--no-discovery"])
time.sleep(3)
if w.stuck():
    give_up("appends do not flow")
if not CONTROL:
    c.cut([leader], nodes)
time.sleep(45)
stuck = w.stuck()
out = c.show("status")[1]
if stuck:
    c.kill(leader)
    say("once that server is killed, stuck:", until(lambda: not w.stuck(), 30) and "none")
say(f"45 s after the leader lost its links to set 1, {len(stuck)} of {len(w.names)} shards take no appends. Status: {out.splitlines()[0]}")
sys.exit(1 if stuck else 0)
