"""Eight busy streams, each trimmed to its last tenth, and one quiet stream before them."""

from dp import *

c = Cluster().init()
repo = WORK + "/repo"
size = lambda: sum(map(os.path.getsize, files(repo)))
lines = lambda n: [b64(os.urandom(750)).encode() for _ in range(n)]
c.put("quiet", lines(700 if os.environ.get("CONTROL") else 80))
for i in range(8):
    c.put(f"busy/{i}", lines(1000))
c.must("backup", "--to", repo)
before = size()
for i in range(8):
    c.must("trim", f"busy/{i}", "--before", 901)
for _ in range(3):
    c.must("backup", "--to", repo)
    show("backups", "prune", repo, "--keep", 1)
verdict(
    size() > before / 2,
    f"over 80% of the run was trimmed before the only kept backup, and after three prunes the repository has {size()} of its {before} bytes",
)
