"""An erasure rewrites an object, the archive moves away and back to its bucket, and then every disk goes back to before that.
The operator repeats only the last move. In the control the archive only moves away."""

from cluster import *
from s3 import S3

s3, other = S3(), f"{WORK}/other"
os.mkdir(other)
c = Cluster(["--archive-after=1s"])
c.must("archive", "attach", s3.url)
for stream in "kept", "trimmed":
    c.put(stream, [noise(3000) for _ in range(30)])
c.archive()
time.sleep(1)
snapshot(c)
c.must("trim", "trimmed", "--before", 11)
c.must("erase")
moves = [other] if CONTROL else [other, s3.url]
for address in moves:
    c.must("archive", "move", address)
roll_back(c, reboot=False)
c.up(c.servers)
time.sleep(3)
c.vouch(*c.servers)
need(lambda: c.cli("append", "new", input=b"x\n")[0] == 0, 60, "an append")
c.show("archive", "move", moves[-1], limit=12)
c.show("archive", "forget", s3.url, "--accept-risk")


def reads():
    if c.cli("read", "kept")[0] == 0:
        return True
    c.show("set", "accept-loss")
    c.show("set", "accept-loss", "--accept-risk")
    return False


if until(reads, 30, 3):
    end(0, f"{len(c.must('read', 'kept', '--json').splitlines())} events are read")
end(1, "the last move left the events unreadable")
