"""Three storage sets. The first node of each is on one machine, whose disk fills up. Each set keeps two sound nodes."""

from dp import *

c = Cluster().init()
disk, repo = WORK + "/disk", WORK + "/repo"
os.mkdir(disk)
subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=8g", "disk", disk])
for _ in range(3):
    os.mkdir(f"{disk}/{c.next}")
    os.symlink(f"{disk}/{c.next}", c.folder(c.next))
    c.add_set()
c.must("set", "drain", 0)
c.must("backup", "--to", repo)

if not os.environ.get("CONTROL"):
    used = shutil.disk_usage(disk).used
    subprocess.check_call(["mount", "-o", f"remount,size={used + (1 << 20)}", disk])
    spawn("filler", "bash", "-c", f"for i in $(seq 1700); do cat /dev/zero >> {disk}/filler; sleep 0.1; done")
    time.sleep(3)
for i in range(24):
    c.put(f"s/{i}", [b64(os.urandom(3000)).encode() for _ in range(20)])
say("all 480 appends were confirmed, and the feed gives", len(c.must("feed").splitlines()))
began = time.time()
rc, out = c.show("backup", "--to", repo, limit=120)
took = time.time() - began
c.show("set", "list")
verdict(rc != 0, f"the backup ended with {rc} after {took:.0f} s: {out.splitlines()[-1].replace(WORK, '.')[:200] if out else ''}")
