"""A set loses its disks and an archived object. A former node has the object's first part, and is started as the runbook says.
In the control, the former node stays down, and is named with --gone."""

from lost_object import *

c = Cluster(["--archive-after", "1s"])
nodes = c.add_set()
write(c, nodes, 1)
c.kill(13)
nodes = [11, 12, *c.enroll(1)]
need(lambda: c.cli("set", "replace", 13, f"14={c.peer(14)}")[0] == 0, 60, "the replacement")
c.put("s", [b"later-" + noise(1000) for _ in range(50)])
archive_and_lose(c, nodes, 1)
for n in nodes:
    c.kill(n)
for n in nodes:
    shutil.rmtree(c.folder(n))
c.up(nodes if CONTROL else [*nodes, 13])
time.sleep(10)
for _ in range(2):
    c.show("set", "accept-loss")
    c.show("set", "accept-loss", "--accept-risk", *(["--gone", 13] if CONTROL else []))
    if c.cli("status", "--wait", "--timeout", "20s")[0] == 0 and c.cli("verify")[0] == 0 and c.cli("erase", limit=30)[0] == 0:
        end(0, "the cluster is healthy, verify passes, and an erasure ends")
say(c.cli("read", "s", limit=30)[1].count("event-"), "of the former node's 200 events can be read")
failed = [c.show(*command.split(), limit=20)[0] != 0 for command in ("status --wait --timeout 5s", "verify", "erase")]
end(int(any(failed)), f"after two rounds of accept-loss, these say whether status, verify and erase fail: {failed}")
