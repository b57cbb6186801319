"""An object in a versioned bucket is overwritten with its first tenth. The control deletes it instead."""

from cluster import CONTROL, Cluster, end, noise
from weed import bucket, keys, s3, start_weed, versions

start_weed()
address = bucket("old", versioned=True)
c = Cluster(["--archive-after", "1s"])
c.must("archive", "attach", address, "--timeout", "50s")
c.put("s", [noise(1000) for _ in range(1000)])
c.archive()
(key,) = [k for k in keys("old", "a/trial/") if "-1000e-" in k]
sound = s3("GET", "old/" + key)[1]
assert (s3("DELETE", "old/" + key) if CONTROL else s3("PUT", "old/" + key, sound[:100000]))[0] < 300


def has_sound_version():
    return any(k == key and s3("GET", f"old/{k}?versionId={v}")[1] == sound for k, v in versions("old", "a/trial/"))


assert has_sound_version()
c.show("set", "accept-loss")
code, out = c.show("set", "accept-loss", "--accept-risk")
if code == 1 and "old version" in out:
    end(0, "the command is refused, and names the old version")
assert code == 0
kept = sum("\t" in line for line in c.must("feed", "--skip-trimmed").splitlines())
c.must("erase")
end(0 if kept == 1000 else 1, f"{kept} of 1000 events are left. The sound version is still there after an erasure: {has_sound_version()}")
