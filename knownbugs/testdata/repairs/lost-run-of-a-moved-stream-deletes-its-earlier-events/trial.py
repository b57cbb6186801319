"""Eight streams have 100 events each on the servers. A set is added and takes some of them, and they get 5 more. That set loses one run.
OUT=1: they move out of the set instead, during the lost run's window. CONTROL=1: the window ends between the move and the appends on each side."""

from gap import *

c = Cluster()
names = [f"s{i}" for i in range(8)]
OUT = os.environ.get("OUT")


def put(a, b):
    [c.put(s, lines(s, a, b)) for s in names]


def seal():
    c.must("erase")
    time.sleep(1)


if OUT:
    nodes = c.add_set()
put(1, 100)
seal()
old = set(map(os.path.basename, c.runs_of(11, 1))) if OUT else set()
put(100, 101)
if CONTROL:
    seal()
if OUT:
    c.must("set", "drain", 1)
else:
    nodes = c.add_set()
time.sleep(1)
if CONTROL:
    seal()
put(101, 106)
seal()
put(106, 108)
seal()
victim = next(r for r in map(os.path.basename, c.runs_of(11, 1)) if "-0e-" not in r and r not in old)
say("lost:", victim)
for i in nodes:
    c.kill(i)
    os.remove(f"{c.folder(i)}/sets/1/runs/{victim}")
for i in nodes:
    c.start(i)
time.sleep(4)


def whole():
    return sum(len(c.call(1, "Read", {"shard": s, "from": 1, "limit": 99})[1].get("events", [])) == 99 for s in names)


before = whole()
c.show("set", "accept-loss")
c.show("set", "accept-loss", "--accept-risk")
c.healthy()
after = whole()
end(
    int(after < 8),
    f"events 1 to 99, which no lost run held, could be read of {before} of 8 streams before accept-loss, and of {after} after it",
)
