"""A server is down while a storage set takes appends. Then the other two servers fail, and it comes back."""

from harness import *

c = Cluster(7400)
nodes = c.add_set()
c.must("set", "drain", 0)
c.put("s", [b"old"] * 5)
time.sleep(2)
leader = c.leader()
behind, other = leader % 3 + 1, (leader + 1) % 3 + 1
c.kill(behind)
if os.environ.get("LOAD"):  # the nodes forget the server's place by themselves, after at most 131,072 bundles
    r = subprocess.run([os.environ["PROGRAM"], "200000", c.door(leader), c.door(other)], env=c.env, capture_output=True, text=True)
    say("appended", r.stdout)
    if r.returncode or int(r.stdout) < 200000:
        setup_failed("too few appends: " + r.stdout)
    time.sleep(8)
else:  # or at a restart, which is quicker. The servers have a majority meanwhile.
    c.put("load", [base64.b64encode(os.urandom(75_000)) for _ in range(250)])
    if not until(lambda: all(glob.glob(c.folder(i) + "/**/*.run", recursive=True) for i in nodes), 40):
        setup_failed("the window was not sorted into a run")
    time.sleep(4)
    for i in [] if CONTROL else nodes:
        c.kill(i, signal.SIGTERM)
        c.start(i)
        time.sleep(3)
    c.must("read", "s")
c.kill(leader)
c.kill(other)
c.start(behind)
time.sleep(3)
rc, out = c.cli("read", "s", "--stale", "--timeout", "10s")
verdict(rc != 0, f"with one server and all three storage nodes up, the stale read gave exit {rc}: {out.splitlines()[0] if out else ''}")
