"""While a slow backup in one file runs, a pool handles its inbox, and the age limit frees those events. In the control the limit is an hour."""

from cluster import *

c = Cluster()
nodes = c.add_set()
c.must("set", "drain", 0)
c.must("inbox", "create", "arrivals", "--partitions", 1)
c.must("pool", "create", "parcels", "--shards", 1, "--partitions", 1, "--paused")
c.must("retention", "set", "arrivals/", "--prefix", "--max-age", "1h" if CONTROL else "2s")
for _ in range(3):  # these runs are copied first
    c.put("other", [noise(500_000) for _ in range(50)])
    c.cut()
c.must("publish", "arrivals", "--subject", "parcel", input=b"".join(noise(75_000) + b"\n" for _ in range(100)))
c.cut(2)
c.cli("erase", "--resume")
held = lambda: max(sum(os.path.getsize(f) for f in c.runs_of(i, 1)) for i in nodes)
before, freed = held(), threading.Event()

backup = spawn(BIN, "backup", "-", "--addr", c.door(c.leader()), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
assert backup.stdout.read(1), backup.stderr.read()


def carry():
    while backup.stdout.read(65536):
        freed.wait(0.2)


threading.Thread(target=carry, daemon=True).start()
handled = base64.b64encode(b"100 b10bc22ca203cc53").decode()
c.api("Append", {**c.lease("parcels/block/0"), "seq": 1, "save": 1, "cursor": handled})
if not CONTROL:
    need(lambda: int(c.api("Describe", {"shard": "arrivals/0"})["first"]) == 101, 20, "the trim")
    c.must("erase", "--no-wait")  # which frees the space sooner
    need(lambda: held() < before - 4_000_000, 70, "the space to be freed")
freed.set()
said = " ".join(backup.stderr.read().decode().split())
end(1 if backup.wait() else 0, f"the backup {'failed' if backup.returncode else 'succeeded'}: {said}")
