"""Batches are stored before `upgrade finish`, or in the control after it. One is then repeated, and a part of another is sent."""

from cluster import *

c = Cluster(servers=1, program=release("b4c77bc"))
c.upgrade()
if CONTROL:
    c.finish()
with_cursors, without = c.lease("a"), c.lease("b")


def append(lease, seq, events, cursor=""):
    encode = lambda text: base64.b64encode(text.encode()).decode()
    return c.call(1, "Append", dict(lease, seq=seq, events=list(map(encode, events)), cursor=encode(cursor)))[0] or "stored"


assert append(with_cursors, 1, "ab", "2") == append(with_cursors, 3, "c", "3") == "stored"
assert append(without, 1, "abc") == append(without, 4, "d") == "stored"
c.cut()
c.must("backup", WORK + "/backup")  # which waits until the window is sealed
if not CONTROL:
    c.finish()
retry, overlap = append(with_cursors, 1, "ab", "2"), append(without, 2, "b")
end(0 if (retry, overlap) == ("stored", "CONFLICT") else 1, f"the retry was answered {retry}, and the overlap {overlap}")
