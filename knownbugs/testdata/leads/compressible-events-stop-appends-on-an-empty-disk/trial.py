"""450 MB of events that compress to 1 MB go to nodes with disks of 480 MiB, or in the control of 4,000."""

import shutil
import threading
import time

from cluster import CONTROL, Cluster, end, say, tmpfs

c = Cluster(servers=1)
for i in 11, 12, 13:
    tmpfs(c.disk(i), 4000 if CONTROL else 480)
c.add_set()
c.cli("set", "drain", 0)
full = []


def watch():
    while True:
        full.extend(line for line in c.cli("status")[1].splitlines() if "reserve" in line)
        time.sleep(0.3)


threading.Thread(target=watch, daemon=True).start()
for k in range(14):
    began = time.time()
    c.put(f"s{k}", [b"x" * 8000] * 4000)
    say(f"32 MB took {time.time() - began:.1f} s, and {shutil.disk_usage(c.disk(11)).free >> 20} MiB are free")
end(1 if full else 0, f"BUG: the status said: {full[0]}" if full else "no disk counted as full")
