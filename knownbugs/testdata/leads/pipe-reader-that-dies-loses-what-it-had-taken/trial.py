"""The reader of a feed's pipe takes all ten events, and dies after it has handled three. In the control it saves the positions itself."""

from cluster import *

c = Cluster(servers=1)
c.put("s", [b"x"] * 10)
feed = ["feed", "--position-file", WORK + "/position"]
taken = c.must(*feed, *(["--print-positions"] if CONTROL else [])).splitlines()
handled = taken[:3] + c.must(*feed).splitlines()
lost = sorted(set(range(1, 11)) - {int(line.split("\t")[1]) for line in handled})
end(1 if lost else 0, f"the resumed feed left out the unhandled events {lost}" if lost else "every event was handled")
