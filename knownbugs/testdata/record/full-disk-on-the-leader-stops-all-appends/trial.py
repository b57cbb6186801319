"""Another program fills the leader's disk. The other two servers have room."""

from cluster import *

os.makedirs(WORK + "/data")
c = Cluster()
n = c.followers()[0]  # move it to a small file system of its own
c.kill(n, signal.SIGTERM)
sh(f"d={c.folder(n)}; mv $d $d.old; mkdir $d; mount -t tmpfs -o size=700m tmpfs $d; cp -a $d.old/. $d")
c.start(n)
c.healthy()
lead = [x for x in c.servers if x != n][0] if CONTROL else n
assert until(lambda: c.cli("member", "transfer", lead)[0] is not None and c.leader() == lead, 30), "no transfer"
free = os.statvfs(c.folder(n))
sh(f"fallocate -l {free.f_bavail * free.f_frsize - (150 << 20)} {c.folder(n)}/other")
time.sleep(5)
works = until(lambda: c.cli("append", "s", "--timeout", "3s", input=b"b\n", limit=6)[0] == 0, 30)
verdict(not works, "appends go on" if works else "no append for 30 s, though two of three servers have room")
