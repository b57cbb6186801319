"""While no worker looks, a source loses items 2 and 3, gives their numbers to new ones, and drops 1 to 3. In the control it keeps 3."""

from cluster import *

c = Cluster(servers=1)


def work(first, *items):
    return tool(c.door(1), first, *items, binary=os.environ["PROGRAM"])


assert work(1, "a", "b", "c")[0] == 0
code, out = work(3, "y", "z") if CONTROL else work(4, "z")  # the source has been given a, x, y and z
stored = [line.split("\t")[-1] for line in c.must("read", "s").splitlines()]
if code == 0 and "y" not in stored:
    end(1, f"the worker passed over x and y with no error, and the stream has {stored}")
assert "no longer matches the cursor" in out, out
end(0, "the source was refused")
