"""The servers leave their witnesses of 0.7.0 behind, and run with others. Then old data folders start beside the first ones, with no record.

In the control, this release has written the first witnesses.
"""

from cluster import *

c = Cluster(program=BIN if CONTROL else release("93bd355b"))
c.put("s", [b"one"])
c.down()
for i in c.servers:
    shutil.copytree(c.folder(i), f"{WORK}/snapshot{i}")
c.bin, usual = BIN, c.witness
c.witness = lambda i: f"{WITNESS}/other-{i}"
c.up()
c.healthy()
first = c.put("s", [b"two"])
roll_back(c, reboot=False)
shutil.rmtree(WORK + "/state")
c.witness = usual
c.up()
code, second = c.cli("append", "s", "--timeout", "15s", input=b"other\n")
if code == 0 and second == first:
    end(1, f"number {first} was confirmed for two events")
end(0, f"the second append gave {code}: {second[-200:]!r}")
