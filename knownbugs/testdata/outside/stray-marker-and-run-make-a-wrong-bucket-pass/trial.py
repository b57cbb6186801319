"""The same empty bucket stands in during the first marker's upload after an upgrade, and during the uploads of two runs."""

from cluster import *
from s3 import S3
import cluster

subprocess.run(
    f"git archive --prefix=old/ b4c77bc | tar -xC {WORK} && go build -C {WORK}/old -o released ./cmd/driftproof", shell=True, check=True
)


class C(Cluster):
    binary = WORK + "/old/released"

    def start(self, i):
        super().start(i, binary=self.binary)


s3 = S3()
cluster.BIN = C.binary
c = C(["--archive", s3.url("archive"), "--archive-after", "1s"])
sent = {}


def add(n):
    sent[n] = [noise(1000) for _ in range(100)]
    c.put(n, sent[n])
    c.cut(16)


add("old")
need(c.all_archived, 60, "archived")
cluster.BIN = c.binary = BIN
c.roll()
names = lambda: [re.sub(r".*(L\d-\d+e).*", r"\1", n) for n in s3.objects()]
volume, wrong = s3.versions, {}
for n, at in ("a", "marker"), ("b", r"-L1-\d{2,}e"), ("c", r"-L1-\d{2,}e"):
    hit = []

    def swap(r):
        if not hit and r.command == "PUT" and re.search(at, r.key):
            hit.append(1)
            if not CONTROL:
                s3.versions = wrong

    s3.before = swap
    add(n)
    need(lambda: hit, 40, "an upload")
    say(n, "dropped", until(c.all_archived, 10), names())
    s3.versions = volume
    say("back", until(c.all_archived, 20), names())
bad = [n for n in sent if c.read(n, 15)[1] != sent[n]]
end(int(bool(bad)), f"these streams cannot be read: {bad}")
