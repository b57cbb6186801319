"""One run has 640 streams of one size. Nine in ten are trimmed."""

from cluster import *

c = Cluster()
session = c.api("OpenSession", {"leaseMs": 600000, "worker": "trial"})["session"]
names = [f"s/{n:03}" for n in range(640)]
grants = c.api("Acquire", {"session": session, "counter": 1, "shards": names})["changes"]
assert len(grants) == 640
for g in grants:
    c.api(
        "Append",
        {
            "session": session,
            "shardId": g.get("shardId", 0),
            "token": g["token"],
            "seq": 1,
            "events": [base64.b64encode(noise(20000)).decode()],
        },
    )
c.must("erase")
size = lambda: sum(os.path.getsize(f) for f in c.runs_of(1))
before = size()
for n, name in enumerate(names):
    if n % 10 != (2 if CONTROL else 5):
        c.must("trim", name, "--all")
until(lambda: size() < before / 2, 20)
end(0 if size() < before / 2 else 1, f"20 s after 90% of the run was trimmed, it has {size()} of its {before} bytes")
