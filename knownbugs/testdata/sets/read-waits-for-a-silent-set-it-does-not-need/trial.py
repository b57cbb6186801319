"""Streams are written before any set is added, so all their events are on the servers. Set 1 falls silent and is drained."""

from concurrent.futures import ThreadPoolExecutor
from harness import *

c = Cluster(7400)
names = [f"s{i}" for i in range(16)]
for n in names:
    c.put(n, [b"event"])
one = c.add_set()
c.add_set()
c.must("set", "drain", 0)
c.healthy()
for i in one:
    c.kill(i, signal.SIGKILL if CONTROL else signal.SIGSTOP)  # a dead process refuses connections, and a dead machine does not
time.sleep(4)
c.must("set", "drain", 1)


def read(n):
    began = time.time()
    rc, out = c.cli("read", n)
    return rc == 0 and out == "event", round(time.time() - began, 1), out


results = list(ThreadPoolExecutor(16).map(read, names))
say([r[:2] for r in results])
failed = [r for r in results if not r[0]]
waited = [r for r in results if r[1] > min(r[1] for r in results) + 4]
say(f"of {len(names)} reads, {len(waited)} waited over 4 s and {len(failed)} failed, though set 1 has none of their events and no slot")
sys.exit(1 if failed or waited else 0)
