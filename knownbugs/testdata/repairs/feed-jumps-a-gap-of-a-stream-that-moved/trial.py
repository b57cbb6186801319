"""Streams lose unsealed events in set 1, and some move to set 0 before the loss is accepted. With CONTROL=1 none moves."""

from gap import *

c = Cluster()
nodes = c.add_set()
c.must("set", "drain", 0)
streams = [f"s/{i}" for i in range(6)]
c.must("group", "create", "g", "--prefix", "s/", "--shares", 1)
for s in streams:
    c.put(s, lines(s, 1, 4))
c.must("erase")
time.sleep(2)


def during():
    for s in streams:
        c.put(s, lines(s, 4, 7))  # these are lost
    if not CONTROL:
        c.must("set", "resume", 0)  # half of the slots move
    for i in range(6):
        c.put(f"other/{i}", [b"x"])  # set 1 takes some more bundles, which are lost too
    for s in streams:
        c.put(s, lines(s, 7, 207))  # kept, if the stream has moved


lose(c, nodes, during)
c.show("set", "accept-loss", "--accept-risk")
c.healthy()
CHILDREN.append(
    subprocess.Popen(
        [os.environ["PROGRAM"], "g"], env=dict(ENV, DRIFTPROOF_ADDR=c.door(1)), stdout=open(WORK + "/out", "a"), stderr=subprocess.DEVNULL
    )
)
out = lambda: open(WORK + "/out").read()
until(lambda: "error" in out(), 20)
handled, _, error = out().partition("error")
last, jumps = {}, []
for s, n in re.findall(r"event (\S+) (\d+)", handled):
    if int(n) != last.get(s, 0) + 1:
        jumps.append(f"{s} {n} after {last.get(s)}")
    last[s] = int(n)
end(
    int(bool(jumps)),
    f"before any error, a consumer without SkipTrimmed was given {jumps or 'no jump'} and got as far as {last}. Then: {error.splitlines()[:1]}",
)
