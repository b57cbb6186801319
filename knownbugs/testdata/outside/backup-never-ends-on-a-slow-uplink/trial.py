"""A first backup of four runs of 34 MB goes to a bucket over a steady link of 2 MiB/s, which needs 65 s for it."""

from cluster import *
from s3 import S3

s3, c = S3(), Cluster()
for _ in range(4):
    c.put("scans", [noise(900_000) for _ in range(38)])
    c.must("erase", limit=100)  # ends the window, instead of waiting for 256 MiB
if sum(os.path.getsize(f"{c.folder(1)}/runs/{f}") > 32 * MiB for f in c.runs(1)) != 4:
    raise RuntimeError("the runs have other sizes")
s3.upstream = (5 if CONTROL else 2) * MiB
began = time.time()
rc, out = c.show("backup", "--to", s3.url("backups"), limit=130)
stored = sum(map(len, s3.objects().values()))
saw = f"{s3.received // MiB} MiB crossed the link in {time.time() - began:.0f} s, and {stored // MiB} of 130 MiB are stored"
end(0 if rc == 0 else 1, ("the backup was added: " if rc == 0 else "no backup was added: ") + saw)
