"""The servers' images have 100 events that a pool has yet to handle. It handles them, the age limit deletes them, the storage
nodes free them, and the servers go back to their images. The pool's block has moved to the servers, so no disk has either the events or their
handling when the recovery begins. In the control the limit is an hour."""

from cluster import *

c = Cluster()
nodes = c.add_set()
c.must("set", "drain", 0)
c.must("inbox", "create", "arrivals", "--partitions", 1)
c.must("pool", "create", "parcels", "--shards", 1, "--partitions", 1, "--paused")
c.must("retention", "set", "arrivals/", "--prefix", "--max-age", "1h" if CONTROL else "2s")
events = [os.urandom(75_000).translate(None, b"\r\n") for _ in range(100)]  # which no codec can shorten
c.must("publish", "arrivals", "--subject", "parcel", input=b"".join(e + b"\n" for e in events))
c.must("set", "resume", 0)
c.must("set", "drain", 1)
c.cut(2)
c.cli("erase", "--resume")
snapshot(c)

handled = base64.b64encode(b"100 b10bc22ca203cc53").decode()
c.api("Append", {**c.lease("parcels/block/0"), "seq": 1, "save": 1, "cursor": handled})
holders = lambda part: [f for i in c.procs for f in files(c.folder(i)) if part in open(f, "rb").read()]
first = lambda: int(c.api("Describe", {"shard": "arrivals/0"})["first"])
held = lambda i: sum(os.path.getsize(f) for f in c.runs_of(i, 1))
if not CONTROL:
    need(lambda: first() == 101, 20, "the trim")
    c.must("erase")  # which frees the space sooner
    need(lambda: max(map(held, nodes)) < 1_000_000, 70, "the space to be freed")

roll_back(c)
left = holders(events[0][:40]) + holders(base64.b64decode(handled))
say("the files with the first event or the cursor:", left)
assert CONTROL or not left, "a disk still has what a recovery could use"
c.up(c.servers)
time.sleep(1)
for i in c.servers:
    vouch = ["member", "vouch", i, "--accept-risk", "--longest-lease", "10s", "--retention", "keep", "--above", 1000]
    until(lambda vouch=vouch: c.cli(*vouch)[0] == 0, 10 if i < 3 else 0)
c.healthy()
assert not c.api("Describe", {"shard": "parcels/block/0"}).get("cursor"), "the cursor has not gone back"
if until(lambda: first() > 1, 10):
    end(1, f"the pool has handled nothing, and the inbox has lost {first() - 1} events from before the images")
end(0, "the inbox has every event")
