"""One byte of an archived object's index is damaged. Its events are sound, and every node has a sound index.
In the control, the byte is in a block of events."""

from cluster import *

c = Cluster(["--archive-after", "1s"])
c.add_set()
c.must("set", "drain", 0)
c.put("s", [b"event-" + noise(1000) for _ in range(1000)])
os.mkdir(WORK + "/archive")
c.must("archive", "attach", WORK + "/archive")
c.archive([11, 12, 13], 1)
(name,) = [f for f in files(WORK + "/archive") if os.path.getsize(f) > 20000]
with open(name, "r+b") as f:
    at = 500000 if CONTROL else os.path.getsize(name) - int(os.environ.get("FROM_END", "250"))
    os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1]), at)
c.show("verify")
for _ in range(2):
    c.show("set", "accept-loss")
    c.show("set", "accept-loss", "--accept-risk")
    time.sleep(10)
say(c.cli("status")[1].splitlines()[0])
os.mkdir(WORK + "/moved")
if c.show("verify")[0] == 0 and c.show("archive", "move", WORK + "/moved", limit=25)[0] == 0:
    end(0, "the object has been written again")
if os.environ.get("REPLACE") == "1":
    c.enroll(1)
    end(int(c.show("set", "replace", 13, f"14={c.peer(14)}", limit=25)[0] != 0), "that was the replacement")
c.show("archive", "move", WORK + "/moved", limit=15)
c.show("set", "accept-loss")  # The next steps are the move's advice.
c.show("set", "accept-loss", "--accept-risk")
time.sleep(10)
say(c.cli("status")[1].split("Term ")[0])
before = c.cli("read", "s")[1].count("event-")
os.remove(name)
time.sleep(5)
c.show("set", "accept-loss")
c.show("set", "accept-loss", "--accept-risk")
end(1, f"{before} events could be read before the advised deletion, and {c.cli('read', 's', limit=15)[1].count('event-')} after it")
