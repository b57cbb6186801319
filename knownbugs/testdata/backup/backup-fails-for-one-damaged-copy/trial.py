"""One of a set's three nodes has a damaged block. The backup goes to standard output."""

from dp import *

c = Cluster().init()
c.add_set()
c.must("set", "drain", 0)
for i in range(3):
    c.put("a", [b64(os.urandom(3000)).encode() for _ in range(300)])
    c.must("backup", f"{WORK}/{i}.backup")
time.sleep(2)
runs = lambda: sorted(f for f in files(c.folder(4)) if f.endswith(".run") and os.path.getsize(f) > 1e6)
if not os.environ.get("CONTROL"):
    with open(runs()[1], "r+b") as f:
        f.seek(500000)
        f.write(b"XXXX")
for i in range(6):  # a server takes the set's nodes in turn
    with open(f"{WORK}/out.backup", "wb") as out:
        r = subprocess.run([BIN, "backup", "-"], env=c.env, stdout=out, stderr=subprocess.PIPE, text=True, timeout=100)
    if r.returncode:
        verdict(True, f"backup {i + 1} failed, though nodes 5 and 6 are sound: {r.stderr.strip()[:260]}")
    must("restore", "--check", f"{WORK}/out.backup")
verdict(False, "six backups succeeded")
