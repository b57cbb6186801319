"""A storage node is cut off from every other node while its set takes appends."""

from harness import *

c = Cluster(7400)
nodes = c.add_set()
c.healthy()
w = Writers(c, (1, 2, 3))
time.sleep(3)
if not until(lambda: c.get(4, "/readyz")[0] == 200, 10):
    give_up("the node is not ready")
if not CONTROL:
    c.cut([4], [1, 2, 3, 5, 6])
time.sleep(30)
code, body = c.get(4, "/readyz")
problem = next(n.get("problem") for n in c.sets()[1]["nodes"] if n["id"] == 4)
say(f"after 30 s, node 4's /readyz gives {code} {body!r}, and `set list` says of it: {problem}")
sys.exit(1 if code == 200 and problem else 0)
