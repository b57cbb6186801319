"""One of a feed's two shares resumes from a position of 59b2783, and the other starts anew. In the control both have --block-split."""

from cluster import *

c = Cluster(servers=1, program=release("59b2783"))
streams = {f"s/{n}" for n in range(16)}
for s in streams:
    c.put(s, [b"old"])
resumed = ["feed", "--shares", 2, "--share", 1, "--position-file", WORK + "/position"]
c.must(*resumed)
for c.bin in release("b4c77bc"), BIN:
    c.roll()
    c.finish()
for s in streams:
    c.put(s, [b"new"])
out = c.must(*resumed, "--block-split") + "\n" + c.must("feed", "--shares", 2, "--share", 0, *(["--block-split"] if CONTROL else []))
missed = streams - set(re.findall(r"(?m)^(\S+)\t2\tnew", out))
end(1 if missed else 0, f"the two shares left out the new event of {len(missed)} of 16 streams")
