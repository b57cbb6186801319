from dp import *


class Uneven(Cluster):
    def make_disk(self, i):
        self.disk_mb = 0 if i != 3 else 2500 if CONTROL else 500
        super().make_disk(i)


c = Uneven()
c.must("member", "transfer", 1)
lease, seq = c.lease(1, "s")
events = [os.urandom(200_000) for _ in range(4)]
while seq * 200_000 < 600 << 20:
    if until(lambda: c.append(1, lease, seq, *events)[0] == 200, 15):
        seq += 4
    else:
        break  # waiting would be right too
c.show("trim", "s", "--all")
rc, _ = c.cli("status", "--wait", "--timeout", "50s")
if rc != 0:
    c.kill(3)
    c.start(3)
    rc, _ = c.show("status", "--wait", "--timeout", "20s")
v = os.statvfs(c.disk(3))
verdict(
    rc != 0,
    f"every event is trimmed, and server 3 {'is well' if rc == 0 else 'is still stuck, 70 s and a restart later'}: "
    f"its log has {size(c.folder(3) + '/log') >> 20} MiB, and {v.f_bavail * v.f_frsize >> 20} MiB are free",
)
