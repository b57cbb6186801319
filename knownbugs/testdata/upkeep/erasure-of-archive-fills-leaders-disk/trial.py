"""An erasure of archived events, on disks with room for many runs, but not for the whole archive."""

from cluster import *
from s3 import S3

RUNS, RUN_MIB, ROOM_MIB = 30, 15, 150
s3 = S3()
c = Cluster(["--archive", s3.url, "--archive-after", "1s"], before=lambda c, i: tmpfs(c.disk(i), 1800))
for r in range(RUNS):
    c.put("customers/7", [noise(100)])
    c.put("scans", [noise(100_000) for _ in range(RUN_MIB * 14)])
    c.cut(16)
c.must("erase", "--resume")
local = lambda i: [f for f in c.runs(i) if f.endswith(".run") and "-L1-" in f]
need(lambda: len(s3.objects) >= RUNS and not any(local(i) for i in c.servers), 60, "archiving")
time.sleep(3)
largest = max(map(len, s3.objects.values()))
say(f"the archive has {len(s3.objects)} runs and {sum(map(len, s3.objects.values())) // MiB} MiB; the largest has {largest // MiB} MiB")

# Each disk has ROOM_MIB beside its reserve of 256 MiB. The link to the bucket carries 30 MiB/s each way.
for i in c.servers:
    with open(c.disk(i) + "/other-files", "wb") as f:
        os.posix_fallocate(f.fileno(), 0, free(c.disk(i)) - (256 + ROOM_MIB) * MiB)
s3.speed = 30 * MiB
c.healthy()
leader = c.leader()
if not CONTROL:
    c.must("trim", "customers/7", "--all")
c.must("erase", "--no-wait")

waits, done = [], threading.Event()


def append():
    while not done.is_set():
        t = time.time()
        c.cli("append", "live", input=b"x\n", limit=60)
        waits.append(time.time() - t)
        time.sleep(0.1)


writer = threading.Thread(target=append, daemon=True)
writer.start()
least, most, shown, stop = 1 << 60, 0, False, time.time() + 90
while time.time() < stop and "gone from all disks" not in c.cli("erase", "--resume", "--no-wait")[1]:
    now = free(c.disk(leader))
    least, most = min(least, now), max(most, len(local(leader)))
    if now < 230 * MiB and not shown:
        shown = c.show("status")
    time.sleep(0.3)
done.set()
writer.join()
text = f"the leader held {most} rewritten runs at once, its free space fell to {least // MiB} MiB, and the longest append took {max(waits):.1f} s"
end(1 if least < 230 * MiB and max(waits) > 3 else 0, text)
