"""One server has grown to three. It boots first, on an image of that time with its record. In the control the record survives."""

from cluster import *


class Grown(Cluster):
    def members(self, i):
        return self.servers if i > 1 else [1]


c = Grown(servers=1)
c.put("s", [b"one"])
shutil.copytree(WORK + "/state", WORK + "/old-state")
snapshot(c)
for i in 2, 3:
    c.servers.append(i)
    c.start(i)
    c.must("member", "add", f"{i}={c.peer(i)},{c.door(i)}")
c.healthy()
first = c.put("s", [b"two"])
c.down()
roll_back(c, [1])
if not CONTROL:
    shutil.rmtree(WORK + "/state")
    os.rename(WORK + "/old-state", WORK + "/state")
c.start(1)
code, second = c.cli("append", "s", "--addr", c.door(1), "--timeout", "15s", input=b"other\n")
if code == 0 and second == first:
    end(1, f"number {first} was confirmed for two events")
end(0, f"the second append gave {code}: {second[-200:]!r}")
