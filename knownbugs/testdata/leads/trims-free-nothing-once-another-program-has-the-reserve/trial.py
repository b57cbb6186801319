"""Another program fills all three servers' disks, and then all events are trimmed. In the control it leaves 100 MiB of each reserve."""

from cluster import *

c = Cluster(before=lambda c, i: tmpfs(c.disk(i), 450))
c.put("s", [noise(100_000) for _ in range(300)])
c.cut()
c.must("erase", "--resume")
kept = lambda: sum(os.path.getsize(f) for f in c.runs_of(1)) // MiB
assert kept() > 20


def fill(disk):
    with open(disk + "/other", "ab", buffering=0) as other:
        while free(disk) > (100 * MiB if CONTROL else 0):
            try:
                other.write(bytes(MiB))
            except OSError:
                return


for _ in range(10):  # it also takes what the servers give up
    for i in c.servers:
        fill(c.disk(i))
    time.sleep(1)
code, _ = c.show("trim", "s", "--all")
if until(lambda: kept() < 10, 45):
    end(0, "the trim has freed the run")
c.show("status")
end(1, f"45 s after the trim, which exited with {code}, the runs still take {kept()} MiB")
