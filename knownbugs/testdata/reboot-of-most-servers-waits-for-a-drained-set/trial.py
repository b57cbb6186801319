"""Two of three servers reboot while the only storage set, which is drained, is down. In the control the set is up."""

from cluster import *

c = Cluster()
nodes = c.add_set()
c.must("set", "drain", "1")
c.put("a", [b"1"])
for i in [] if CONTROL else nodes:
    c.kill(i)
for attempt in range(6):  # it shows only if one of the two is elected
    leader = c.leader()
    two = [leader, [i for i in c.servers if i != leader][attempt % 2]]
    for i in two:
        c.kill(i)
        shutil.rmtree(c.witness(i))
    time.sleep(1)
    c.up(two)
    if not until(lambda: c.cli("append", "a", input=b"x\n")[0] == 0, 75):
        end(1, "no append was confirmed while the drained set was down")
    time.sleep(1)
end(0, "appends went on after each of 6 reboots")
