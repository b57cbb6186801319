from dp import *

c = Cluster(disk_mb=600)
lead = c.leader()
lease, seq = c.lease(lead, "s")
assert c.append(lead, lease, seq, b"one")[0] == 200
hung = [i for i in c.ids if i != lead][: 1 if CONTROL else 2]
for i in hung:
    freeze(c.disk(i))
time.sleep(3)
stored = c.append(lead, lease, seq + 1, b"two", timeout=10)[0] == 200
rc, _ = c.show("status")
health = c.status().get("health")
say("/readyz:", [c.get(i, "/readyz") for i in c.ids])
stored = stored or c.append(lead, lease, seq + 1, b"two", timeout=5)[0] == 200
verdict(
    not stored and health != "down",
    f"with {len(hung)} hung disks, the append was {'stored' if stored else 'not stored in 15 s'}, and status says {health} (exit {rc})",
)
