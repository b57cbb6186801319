"""Node 13 cannot reach the archive, so it keeps its runs. The object is lost. 13 is paused while it is replaced."""

from cluster import *

archive = WORK + "/share"
os.mkdir(archive)
os.mkdir(WORK + "/unmounted")
c = Cluster(["--archive", archive, "--archive-after", "1s"])
c.add_set()
c.kill(13)
c.start(13, flags=["--archive", WORK + "/unmounted", "--archive-after", "1s"])
time.sleep(3)
sent = {f"s{k}": [noise(1000) for _ in range(20)] for k in range(8)}
for k in sent:
    c.put(k, sent[k])
c.cut(17)
need(lambda: all(any(f.endswith(".index") and "-0e" not in f for f in files(c.folder(i))) for i in (12, 11)), 60, "archived")
time.sleep(2)
for f in files(archive):
    if "set1-" in f:
        os.remove(f)
for i in 12, 11:
    c.kill(i), c.start(i), time.sleep(2)
(n,) = c.enroll(1)
if not CONTROL:
    c.kill(13, signal.SIGSTOP)
rc, _ = c.show("set", "replace", 13, f"{n}={c.peer(n)}", limit=12)
c.show("status")
c.kill(13, signal.SIGCONT)
time.sleep(6)
os.rmdir(WORK + "/unmounted")
os.symlink(archive, WORK + "/unmounted")
time.sleep(15)  # mounted again
c.show("status")
bad = [k for k in sent if c.read(k, 3)[1] != sent[k]]
end(int(bool(bad)), f"these streams cannot be read: {bad}")
