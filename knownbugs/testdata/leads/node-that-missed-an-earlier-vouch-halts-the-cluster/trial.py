"""A storage node is away during a vouch under the earlier release, and returns during the upgrade. In the control it is emptied first."""

from cluster import *

c = Cluster(servers=1, program=release("038032ff"))
appends = lambda: c.cli("append", "s", input=b"x\n")[0] == 0
away = c.add_set()[0]
c.must("set", "drain", 0)
c.put("s", [b"one"])
snapshot(c)
c.put("s", [b"given up"])
time.sleep(2)
c.down()
del c.procs[away]
roll_back(c, reboot=False)
c.up()
c.vouch(1)
need(appends, 30, "an append after the vouch")
c.down()
c.bin = BIN
c.up()
need(appends, 30, "an append after the upgrade")
if CONTROL:
    shutil.rmtree(c.folder(away))
c.start(away)
time.sleep(10)
if appends():
    end(0, "appends go on")
end(1, "appends have stopped: " + " ".join(c.cli("status")[1].split())[:300])
