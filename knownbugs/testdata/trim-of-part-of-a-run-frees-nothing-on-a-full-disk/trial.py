"""Another program takes every byte of a server's disk. Then five sixths of a run are trimmed, or in the control all of it."""

from cluster import *

c = Cluster(servers=1, before=lambda c, i: tmpfs(c.disk(i), 450))
c.put("large", [noise(100_000) for _ in range(250)])
c.put("small", [noise(100_000) for _ in range(50)])
c.cut()
c.must("erase", "--resume")
kept = lambda: sum(os.stat(f).st_blocks for f in c.runs_of(1)) * 512 // MiB
assert kept() > 20
for _ in range(10):  # it also takes what the server gives up
    subprocess.run(f"cat /dev/zero >>{c.disk(1)}/other", shell=True, stderr=subprocess.DEVNULL)
    time.sleep(1)
for shard in ["large", "small"] if CONTROL else ["large"]:
    c.must("trim", shard, "--all")
if until(lambda: kept() < 10, 45):
    end(0, "the trim has freed the run")
end(1, f"45 s after the trim, the runs still take {kept()} MiB")
