"""Another program takes every inode of a server's disk, or in the control none. Commands then go into the log, as renewals do."""

import itertools

from cluster import *

c = Cluster(servers=1, before=lambda c, i: tmpfs(c.disk(i), 5000))
subprocess.run(["mount", "-o", "remount,nr_inodes=2000", c.disk(1)], check=True)
c.put("s", [b"x"])
names, stop = itertools.count(), time.time() + 60


def commits():
    while time.time() < stop:
        try:
            while not CONTROL:
                os.mknod(f"{c.disk(1)}/other-{next(names)}")
        except OSError:
            pass
        try:
            if c.call(1, "Trim", {"shard": "s", "before": 1})[0]:
                return False
        except OSError:
            return False
    return True


assert not c.call(1, "Trim", {"shard": "s", "before": 1})[0]
if commits():
    end(0, "the log went on")
assert "the disk is full" in c.log(1)
end(1, "the log stopped for lack of an inode")
