"""A set loses all its disks, and the loss is accepted. Later one of those disks is found, and its node is started on it."""

from harness import *

c = Cluster(7400)
nodes = c.add_set()
c.must("set", "drain", 0)
os.makedirs(WORK + "/backups")


def seal(shard, windows=1):
    for _ in range(windows):
        c.put(shard, [b"event"])
        c.must("backup", "--to", WORK + "/backups")  # which closes the open window


seal("a", 2)
c.put("b", [b"event"])  # still in the bundle logs
time.sleep(2)
for i in nodes:
    c.kill(i)
    shutil.move(c.folder(i), f"{WORK}/lost{i}")
    c.start(i)
if not until(lambda: "is missing" in c.cli("status")[1], 30):
    give_up("the status does not show the loss")
if not until(lambda: c.show("set", "accept-loss", "--accept-risk")[0] == 0, 30):
    give_up("the loss was not accepted")
c.healthy()
seal("a", 8)

c.retire([4])
if not CONTROL:
    shutil.move(f"{WORK}/lost4", c.folder(4))
c.start(4)
c.cli("status", "--wait", "--timeout", "20s")
seal("a", 14)
time.sleep(25)
rc, out = c.cli("status", "--wait", "--timeout", "20s")
verified, differences = c.show("verify")
say("runs on each node:", [len(files(c.folder(i) + "/sets/1/runs")) for i in nodes])
say("status:", *out.splitlines()[: 2 if rc else 1], "verify gives", verified)
sys.exit(1 if rc or verified else 0)
