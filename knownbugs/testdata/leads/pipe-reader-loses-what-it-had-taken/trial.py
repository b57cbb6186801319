"""The reader of a feed's pipe takes ten events, and dies after it has handled three. In the control it has taken none."""

from cluster import *

c = Cluster(servers=1)
c.put("s", [b"x"] * 10)
position = WORK + "/position"
feed = spawn(BIN, "feed", "--follow", "--position-file", position, "--addr", c.door(1), stdout=subprocess.PIPE)
taken = [] if CONTROL else [feed.stdout.readline().decode() for _ in range(10)]
time.sleep(3)  # the position is saved each second
feed.stdout.close()
feed.kill()
feed.wait()
handled = taken[:3] + c.must("feed", "--position-file", position).splitlines()
lost = sorted(set(range(1, 11)) - {int(line.split("\t")[1]) for line in handled})
end(1 if lost else 0, f"the resumed feed left out the unhandled events {lost}" if lost else "every event was handled")
