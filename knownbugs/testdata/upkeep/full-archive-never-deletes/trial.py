"""The archive has filled up. The operator trims what is in it, to make room."""

from cluster import *

archive = WORK + "/archive"
tmpfs(archive, 100 if CONTROL else 25)
c = Cluster(["--archive", archive, "--archive-after", "2s"])
for shard in "old", "old", "new":  # three runs of 10 MB
    c.put(shard, [noise(100_000) for _ in range(100)])
    c.cut(16)
c.must("erase", "--resume")
large = lambda: {os.path.basename(f) for f in files(archive) if f.endswith(".run") and "-100e-" in f}
need(lambda: len(large()) >= 2 and (CONTROL or "no space left" in c.cli("status")[1]), 40, "a full archive")
old = set(sorted(large())[:2])

c.must("trim", "old", "--all")
freed = until(lambda: not old & large(), 40)  # the collector's grace is 2 s here
say("in the archive:", sorted(os.path.basename(f)[:44] for f in files(archive) if f.endswith(".run")))
rc, _ = c.show("erase", limit=30)
c.show("status")
if freed and rc == 0:
    end(0, "the trimmed runs left the archive, and the erasure ended")
end(
    1,
    f"70 s after the trim, {len(old & large())} wholly trimmed objects of 10 MB are still in the full archive, and the erasure {'ended' if rc == 0 else 'still waits'}",
)
