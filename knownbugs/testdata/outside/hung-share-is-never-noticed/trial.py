"""Each server mounts the archive's share by itself. The leader's mount hangs, as a hard NFS mount does. Needs bindfs."""

from cluster import *

if not shutil.which("bindfs"):
    end(2, "set-up failed: needs bindfs")
os.makedirs(WORK + "/export")
mounts = {}
for i in 1, 2, 3:
    os.makedirs(f"{WORK}/share{i}")
    mounts[i] = subprocess.Popen(["bindfs", "-f", "--multithreaded", WORK + "/export", f"{WORK}/share{i}"])
    CHILDREN.append(mounts[i])
    need(lambda: os.path.ismount(f"{WORK}/share{i}"), 5, "the mount")


class Sharing(Cluster):
    def start(self, i):
        super().start(i, ["--archive", f"{WORK}/share{i}", "--archive-after", "1s"])


c = Sharing()
sent = c.fill_archive()
leader = c.leader()
# In the control the mount fails with errors instead of hanging.
mounts[leader].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
began, reads = time.time(), []
c.put("scans", [noise(1000) for _ in range(100)])
c.cut(16)
while time.time() - began < 100:  # a call to the archive has three tries of 20 s
    reads.append(c.call(leader, "Read", {"shard": "scans"}, timeout=15)[0] is None)
    status = c.cli("status")[1]
    if noticed := "is healthy" not in status:
        break
    time.sleep(1)
waiting = sum("-L1-" in f and f.endswith(".run") for f in c.runs(leader))
say(status[:400])
saw = f"{sum(reads)} of {len(reads)} reads of archived events at its door were answered; runs that wait for the archive: {waiting}"
if noticed:
    end(0, f"the status names the problem after {time.time() - began:.0f} s; {saw}")
end(1, f"the status says healthy {time.time() - began:.0f} s after the leader's mount hung; {saw}")
