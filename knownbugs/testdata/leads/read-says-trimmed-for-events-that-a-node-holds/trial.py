"""One node of a set is away while the others carry out a trim, which a vouch then loses. In the control there is no trim."""

from cluster import *

c = Cluster()
away, *others = c.add_set()
c.must("set", "drain", 0)
c.put("s", [b"<event>" + noise(20_000) for _ in range(200)])
for n in range(2):  # each backup seals a window
    c.must("backup", f"{WORK}/backup-{n}")
    time.sleep(1)
c.kill(3)
c.kill(away)
if not CONTROL:
    c.must("trim", "s", "--all")
    need(lambda: sum(os.path.getsize(f) for i in others for f in c.runs_of(i, 1)) < MiB, 30, "the freeing of the run")
for i in 1, 2:
    c.kill(i)
    shutil.rmtree(c.folder(i))
c.up([1, 2, 3, away])
time.sleep(3)
c.vouch(1, 2)
time.sleep(6)
read = lambda: c.cli("read", "s", "--from", 1, limit=15)[1]
short = [out for _ in range(12) if (out := read()).count("<event>") < 200]
if not short:
    end(0, "12 reads gave all 200 events")
assert all("trimmed" in out for out in short), short[0][-200:]
for i in others:
    c.kill(i)
need(lambda: read().count("<event>") == 200, 20, "a whole read from the node that was away")
end(1, f"{len(short)} of 12 reads said that events were trimmed, and the node that was away gives all 200")
