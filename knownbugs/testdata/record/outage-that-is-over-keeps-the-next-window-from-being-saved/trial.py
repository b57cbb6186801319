"""Node 5 is away for 20 windows and catches up. Node 4 then misses one seal, and the other two disks are lost. The control has no outage."""

import shutil

from cluster import *

c = Cluster(sets=1)
c.must("set", "drain", 0)
writing = True


def write():  # an idle set would seal an empty window after some seconds
    ref, seq = c.lease(c.doors, "busy"), 1
    while writing:
        seq += c.insist(c.doors, "Append", {**ref, "seq": seq, "events": [b64("x")]})[0] == ""
        time.sleep(0.05)


def seal():
    c.must("backup", WORK + "/backup")
    os.remove(WORK + "/backup")
    time.sleep(0.15)


background(write)
c.put("a", ["first"])
seal()
time.sleep(1)
if not CONTROL:
    c.kill(5)
for _ in range(20):
    c.put("x", ["x"])
    seal()
if not CONTROL:
    c.start(5)
c.healthy()
time.sleep(15)
c.put("a", ["held"] * 100)
time.sleep(1)
c.kill(4)
seal()
writing = False
time.sleep(1)
for n in 5, 6:
    c.kill(n)
    shutil.rmtree(c.folder(n))
for n in c.stores:
    c.start(n)
time.sleep(5)
c.must("set", "accept-loss")
c.must("set", "accept-loss", "--accept-risk")
c.healthy()
count = c.cli("read", "a", "--from", 2, limit=20)[1].count("held")
verdict(count != 100, f"{count} of the 100 events on a sound disk can be read")
