"""A storage set is down. A feed reads one stream, which has never had an event in that set."""

from harness import *

c = Cluster(7400)
nodes = c.add_set()
names = [f"s{i}" for i in range(8)]
for name in names:
    c.put(name, [b"before"])
for i in nodes:
    c.kill(i)
well = [name for name in names if c.cli("read", name, "--timeout", "2s") == (0, "before")]
if not 0 < len(well) < len(names):
    setup_failed(f"the streams are not spread over both sets: {well}")
name = well[0]  # it is on the servers
if CONTROL:
    for i in nodes:
        c.start(i)
    c.healthy()
follow = spawn("follow", BIN, "feed", name, "--follow", env=c.env)
time.sleep(3)
c.put(name, [b"after"])
if c.must("read", name) != "before\nafter":
    setup_failed("the stream cannot be read")
got = until(lambda: "after" in log("follow"), 20)
verdict(
    not got,
    f"{name} takes appends and `read` has both its events, and 20 s after the second, `feed {name} --follow` has printed {log('follow')!r}",
)
