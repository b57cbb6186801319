"""One node of a set has room for appends, but too little to merge. The set seals 400 windows. The control gives it more room."""

import glob

from cluster import *

short = 6
os.makedirs(folder := f"{WORK}/data/storage-{short}")
sh(f"mount -t tmpfs -o size={2000 if CONTROL else 500}m tmpfs {folder}")
c = Cluster(sets=1)
c.must("set", "drain", 0)
for i in range(400):  # each backup seals a window
    c.put("t", ["x"])
    c.must("backup", f"{WORK}/backup-{i}")
time.sleep(3)
runs = [len(glob.glob(f"{c.folder(n)}/**/runs/*", recursive=True)) for n in c.stores]
verdict(runs[-1] > 368, f"the nodes have {runs} runs" + ", and nothing bounds the last" * (runs[-1] > 368))
