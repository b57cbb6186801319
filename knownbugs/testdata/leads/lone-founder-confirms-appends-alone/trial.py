"""Of three servers, the first is founded and started with only itself as a member. The other two then stop."""

from cluster import *


class Mistaken(Cluster):
    def members(self, i):
        return self.servers if CONTROL or i > 1 else [1]

    def healthy(self):
        need(lambda: self.cli("append", "s", "--addr", self.door(1), input=b"one\n")[0] == 0 or time.time() > T0 + 30, 60, "an append")


c = Mistaken()
c.kill(2)
c.kill(3)
code, out = c.cli("append", "s", "--addr", c.door(1), input=b"two\n")
if code == 0:
    end(1, f"one server of three confirmed number {out} alone")
end(0, f"the append gave {code}: {out[-200:]!r}")
