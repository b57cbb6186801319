"""Two of three servers are down. The storage nodes are restarted one after another, on good disks."""

from cluster import *

c = Cluster(sets=1)
names = [f"s/{i}" for i in range(12)]
for n in names:
    c.put(n, ["a", "b"])
time.sleep(2)
keep = c.followers()[0]
for n in c.servers:
    if n != keep:
        c.kill(n)
time.sleep(2)


def failures(seconds):
    answers = [
        w()
        for w in [background(lambda n=n: c.insist(keep, "Read", {"shard": n, "stale": True}, seconds=seconds, timeout=6)) for n in names]
    ]
    return [r["message"] for code, r in answers if code]


assert not failures(10), "stale reads fail even before the restarts"
for n in [keep] if CONTROL else c.stores:
    c.kill(n, signal.SIGTERM)
    c.start(n)
    time.sleep(2)
failed = failures(25)
verdict(failed, f"stale reads of {len(failed)} of {len(names)} streams fail for 25 s {failed[:1]}")
