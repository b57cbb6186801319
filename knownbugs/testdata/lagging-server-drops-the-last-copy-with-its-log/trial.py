"""A server is down while its peers archive the events that it has in its Raft log, and drop their logs for an erasure. The archive
then loses the object. In the control the server has sealed the events before it goes down."""

from cluster import *

archive = WORK + "/archive"
os.mkdir(archive)
c = Cluster(["--archive-after", "1s"])
c.must("archive", "attach", archive)
away = 2 if c.leader() == 3 else 3
events = [os.urandom(200).translate(None, b"\r\n") for _ in range(30)]  # which are not compressed


def holding(folder):
    return [f for f in files(folder) for data in [open(f, "rb").read()] if any(e in data for e in events)]


c.put("a", events)
need(lambda: holding(c.folder(away) + "/log"), 30, "the events' arrival")
if CONTROL:
    c.cut()
    need(lambda: any("-30e-" in f for f in c.runs_of(away)), 30, "the seal")
time.sleep(1)
c.kill(away)
for n in range(20):
    c.must("backup", f"{WORK}/{n}.backup", "--new-folder")  # which ends a window
peers = [i for i in c.servers if i != away]
need(lambda: all(any(f.endswith(".index") for f in files(c.folder(i))) for i in peers), 60, "the archiving")
c.cut()
time.sleep(5)
for f in holding(archive):
    os.remove(f)
assert holding(c.folder(away)), "the server never had the events"
say("the archive has lost the object, and the server that is down has the events in", holding(c.folder(away)))
c.start(away)
time.sleep(12)
say("it has installed a snapshot:", "installed a snapshot" in c.log(away))
need(lambda: c.show("set", "accept-loss")[0] == 0 and c.show("set", "accept-loss", "--accept-risk")[0] == 0, 30, "the acceptance")
if c.cli("read", "a", "--json", limit=15)[1].count('"seq"') == len(events):
    end(0, "the events are kept")
say("the servers have the events in", [f for i in c.servers for f in holding(c.folder(i))])
end(1, "events that a server had in its log were given up")
