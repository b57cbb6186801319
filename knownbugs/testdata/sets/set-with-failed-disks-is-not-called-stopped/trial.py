"""The disks of two of a set's three nodes fail with I/O errors (or hang, with FAULT=hang). The processes live on."""

import fcntl, struct
from harness import *

FREEZE, THAW, SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D
hang = os.environ.get("FAULT") == "hang"


def own_disk(c, i):
    image = f"{WORK}/disk{i}"
    os.makedirs(c.folder(i))
    subprocess.run(
        f"truncate -s 2G {image} && mkfs.ext4 -q {image} && mount -o loop {image} {c.folder(i)} && rmdir {c.folder(i)}/lost+found",
        shell=True,
        check=True,
    )
    AT_END.append(lambda: subprocess.run(["umount", c.folder(i)]))


def control_disk(i, call):
    fd = os.open(c.folder(i), os.O_RDONLY)
    try:
        fcntl.ioctl(fd, call, struct.pack("I", 0))
    finally:
        os.close(fd)


c = Cluster(7400)
nodes = c.add_set(own_disk)
c.healthy()
w = Writers(c, (1, 2, 3))
time.sleep(3)
if w.stuck():
    give_up("appends do not flow")
failing = nodes[:1] if CONTROL else nodes[:2]
try:
    for i in failing:
        control_disk(i, FREEZE if hang else SHUTDOWN)
    time.sleep(25)
    stuck = w.stuck()
    rc, out = c.cli("status")
    say(out)
    gauge = re.search(r'set_stopped\{set="1"\} (\d)', c.get(c.leader_of(out), "/metrics")[1]).group(1)
finally:
    for i in failing if hang else ():
        control_disk(i, THAW)
say(f"{len(stuck)} of {len(w.names)} shards take no appends. Status: {out.splitlines()[0]} (exit {rc}) set_stopped: {gauge}")
sys.exit(1 if stuck and ("is down" not in out.splitlines()[0] or gauge != "1") else 0)
