"""`run`'s command resets its limits as `su` does, and starts a process in a new group. `run` and its guard are killed at once.
In the control that is a second later."""

from cluster import *

WITHOUT_CGROUPS = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /sys/fs/cgroup && exec "$@"', "sh"]
COMMAND = """
import os, resource, subprocess, sys, time
resource.setrlimit(10, (-1, -1))  # RLIMIT_LOCKS
sys.stdin.readline()
print(os.getppid(), subprocess.Popen(["sleep", "100"], start_new_session=True).pid, flush=True)
time.sleep(100)
"""


def alive(pid):
    try:
        return open(f"/proc/{pid}/stat").read().split()[2] != "Z"
    except OSError:
        return False


c = Cluster(servers=1)
for attempt in range(1, 9):
    run = spawn(
        *WITHOUT_CGROUPS,
        BIN,
        "run",
        f"job{attempt}",
        "--no-cgroup",
        "--addr",
        c.door(1),
        "--lease",
        "2s",
        "--",
        sys.executable,
        "-c",
        COMMAND,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    time.sleep(0.5)
    run.stdin.write(b"\n")
    run.stdin.flush()
    guard, child = map(int, run.stdout.readline().split())
    if CONTROL:
        time.sleep(1)
    for sig in signal.SIGSTOP, signal.SIGKILL:  # so that neither sees the other die
        os.kill(run.pid, sig)
        os.kill(guard, sig)
    if not until(lambda: not alive(child), 5):
        c.lease(f"job{attempt}")
        end(1, f"in attempt {attempt}, a process of the command still ran when the shard had a new holder")
end(0, "no process was left in 8 attempts")
