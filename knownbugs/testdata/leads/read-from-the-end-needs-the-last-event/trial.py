"""`read --last 0 --follow` on a stream whose last event is archived, while the archive is down, and then after its loss was accepted.

The control has neither fault.
"""

import os
import threading

from cluster import CONTROL, WORK, Cluster, end, files, noise

share = WORK + "/share"
os.mkdir(share)
c = Cluster(["--archive-after", "1s"])
c.must("archive", "attach", share)
for _ in range(2):
    for stream in "s", "t":
        c.put(stream, [noise(1000) for _ in range(50)])
    c.archive()


def follows(stream):
    threading.Timer(2, c.put, (stream, [b"a new event"])).start()
    return c.show("read", stream, "--last", 0, "--follow", limit=20)[1] == "a new event"


if not CONTROL:
    os.rename(share, share + ".away")
in_outage = follows("s")
if not CONTROL:
    os.rename(share + ".away", share)
    os.remove(max(f for f in files(share) if os.path.getsize(f) > 20000))
    c.must("set", "accept-loss")
    c.must("set", "accept-loss", "--accept-risk")
after_gap = follows("t")
end(0 if in_outage and after_gap else 1, f"the new event came during the outage: {in_outage}; after the gap: {after_gap}")
