"""Of three founders on loopback, the first is given only itself as a member. It starts before the others.
In the control it is given all three."""

from cluster import *


class Mistaken(Cluster):
    def members(self, i):
        return self.servers if CONTROL or i > 1 else [1]

    def start(self, i):
        pass

    def healthy(self):
        pass


c = Mistaken()
Cluster.start(c, 1)
code, first = c.cli("append", "s", "--addr", c.door(1), "--timeout", "20s", input=b"one\n")
if code != 0:
    end(0, "the first server confirmed nothing alone")
end(1, f"one server of three confirmed number {first} alone")
