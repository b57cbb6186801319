"""A cluster is lost, and is restored at one of its three addresses, or in the control at all. A worker of the old one still runs."""

from cluster import *


class Moved(Restored):
    def door(self, i):
        return super().door(i if CONTROL or i == 1 else i + 50)


c = Cluster()
worker = spawn(BIN, "append", "s", "--addr", ",".join(map(c.door, c.servers)), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
worker.stdin.write(b"one\n")
worker.stdin.flush()
assert worker.stdout.readline() == b"1\n"
c.must("backup", WORK + "/backup", "--new-folder")
c.down()
assert Moved(WORK + "/backup", "--above=1").code == 0
if until(lambda: worker.poll() is not None, 40):
    end(0, f"the worker exited with {worker.poll()}")
end(1, "40 s after the restore, the old worker is still suspended")
