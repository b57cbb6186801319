"""Steps of the trials in which the archive loses the object with a stream's 200 events."""

from cluster import *


def write(c, nodes, the_set):
    if the_set:
        c.must("set", "drain", 0)
    c.put("s", [b"event-" + noise(1000) for _ in range(200)])
    c.cut(2)
    need(lambda: all(held(c, i, the_set) for i in nodes), 20, "the runs")
    time.sleep(3)


def held(c, i, the_set):
    """Returns the names of a node's runs that have the events."""
    try:
        return [os.path.basename(f) for f in c.runs_of(i, the_set) if os.path.getsize(f) > 20000]
    except FileNotFoundError:
        return held(c, i, the_set)


def merge(c, nodes, the_set):
    c.cut(16)
    need(lambda: all("-L1-" in "".join(held(c, i, the_set)) for i in nodes), 40, "the merge")


def archive_and_lose(c, nodes, the_set):
    os.mkdir(WORK + "/archive")
    c.must("archive", "attach", WORK + "/archive")
    c.archive(nodes, the_set)
    (lost,) = [f for f in files(WORK + "/archive") if os.path.getsize(f) > 20000]
    os.remove(lost)


def accept(c, holder, the_set):
    time.sleep(15)
    say(f"node {holder} has", held(c, holder, the_set))
    c.show("set", "accept-loss")
    if c.show("set", "accept-loss", "--accept-risk")[0] != 0:
        end(0, "the loss was not accepted")
    assert c.procs[holder].poll() is None
    c.cli("status", "--wait", "--timeout", "10s")
    left = c.cli("read", "s", limit=30)[1].count("event-")
    end(int(left < 200), f"{left} of the 200 events that the running node {holder} had can be read")
