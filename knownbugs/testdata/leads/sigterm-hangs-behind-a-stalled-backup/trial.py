"""The reader of `driftproof backup -` stops reading. The server that sends the backup is then stopped with SIGTERM."""

from cluster import *

c = Cluster()
c.put("bulk", [noise(100_000) for _ in range(500)])
source = next(i for i in c.servers if i != c.leader())
backup = subprocess.Popen(
    [BIN, "backup", "-", "--server", str(source)], env=dict(ENV, DRIFTPROOF_ADDR=c.door(source)), stdout=subprocess.PIPE
)
CHILDREN.append(backup)
assert len(backup.stdout.read(MiB)) == MiB
time.sleep(1)
if CONTROL:
    backup.stdout.read()
began = time.time()
c.procs[source].terminate()
stopped = until(lambda: c.procs[source].poll() is not None, 30)
end(0 if stopped else 1, f"{time.time() - began:.0f} s after SIGTERM the server {'has stopped' if stopped else 'still runs'}")
