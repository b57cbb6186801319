"""A restore with a high --above, and later one of an off-site copy of the same backup, on another machine."""

from cluster import *

c = Cluster()
c.put("scans", [b"x"])
for place in "here", "offsite":
    os.mkdir(f"{WORK}/{place}")
c.must("backup", WORK + "/here/night.backup")
shutil.copy(WORK + "/here/night.backup", WORK + "/offsite")
c.down()
c = Restored(WORK + "/here/night.backup", *([] if CONTROL else ["--above", 2 * 10**15 + int(time.time() * 1e6)]))
assert c.code == 0
first = int(c.lease("scans")["token"])
c.down()
c = Restored(WORK + "/offsite/night.backup", env={"XDG_STATE_HOME": WORK + "/other-machine"})
if c.code:
    end(0 if "--above" in c.out else 2, "the second restore was refused: " + c.out.strip()[-200:])
second = int(c.lease("scans")["token"])
end(1 if second <= first else 0, f"the first restored cluster granted token {first}, and the second {second}")
