"""Measures the processor time of a server that has two cores, while eight readers use its door."""

from harness import *

cores = sorted(os.sched_getaffinity(0))
if len(cores) < 4:
    setup_failed("this needs four cores")
os.sched_setaffinity(0, cores[:2])  # the servers inherit this
c = Cluster(7400)
os.sched_setaffinity(0, cores[2:])
c.put("s", [b"a small event, number %d" % i for i in range(20000)])
server = c.leader() % 3 + 1
used = lambda: sum(map(int, open(f"/proc/{c.procs[server].pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")
before, began = used(), time.time()
if subprocess.run(
    [os.environ["PROGRAM"], "native" if CONTROL else "http", c.door(server), Door(c, c.door(server)).key], env=c.env, timeout=60
).returncode:
    setup_failed("the readers failed")
busy = (used() - before) / (time.time() - began)
verdict(busy > 1.4, f"with nothing to do but serve 8 readers, the server used {busy:.2f} of its 2 cores")
