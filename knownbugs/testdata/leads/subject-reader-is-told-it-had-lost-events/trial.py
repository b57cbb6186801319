"""A recovery loses an event that a follower of another subject has passed over. In the control it is in another stream."""

from cluster import *

c = Cluster()
c.must("append", "s", "--subject", "parcel", input=b"loaded\n")
addrs = ",".join(map(c.door, c.servers))
reader = spawn(BIN, "read", "s", "--subject", "parcel", "--follow", "--timeout", "60s", "--addr", addrs, stdout=subprocess.PIPE)
assert reader.stdout.readline() == b"loaded\n"
snapshot(c)
c.must("append", "elsewhere" if CONTROL else "s", "--subject", "other", input=b"lost\n")
time.sleep(2)
roll_back(c, reboot=False)
c.up()
c.vouch(1, 2)
need(lambda: c.cli("append", "s", "--subject", "parcel", input=b"delivered\n")[0] == 0, 60, "an append after the recovery")
if reader.stdout.readline() == b"delivered\n":
    end(0, "the reader went on")
end(1, "the reader was stopped, though it had received no lost event")
