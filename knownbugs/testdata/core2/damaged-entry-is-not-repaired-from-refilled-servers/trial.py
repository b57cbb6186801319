from dp import *

c = Cluster()
c.must("member", "transfer", 1)
lease, _ = c.lease(1, "s")
event = os.urandom(5000)
if c.append(1, lease, 1, event)[0] != 200:
    raise SystemExit("set-up: an append failed")


def snapshots():
    return {f for f in os.listdir(c.folder(1) + "/snapshot") if f.endswith(".snap")}


first = snapshots()
for _ in range(20):  # fenced appends make the log grow, and fill no window
    c.append(1, dict(lease, token=99), 1, os.urandom(1_000_000))
if not until(lambda: snapshots() - first, 30):
    raise SystemExit("set-up: no snapshot was taken")
for i in [2] if CONTROL else [2, 3]:  # one at a time, and each is whole before the next
    c.kill(i)
    shutil.rmtree(c.folder(i))
    c.start(i)
    time.sleep(1)
    c.must("status", "--wait")
c.kill(1)
for name in glob.glob(c.folder(1) + "/log/*.seg"):
    data = open(name, "rb").read()
    if (at := max(data.find(event[k : k + 32]) for k in (2000, 2100))) >= 0:
        with open(name, "r+b") as f:
            f.seek(at)
            f.write(bytes(8))
        break
else:
    raise SystemExit("set-up: the event is not in the log")
c.start(1)
time.sleep(2)
rc, _ = c.show("status", "--wait", "--timeout", "45s")
verdict(rc != 0, "after 45 s the damage is " + ("not repaired" if rc else "repaired"))
