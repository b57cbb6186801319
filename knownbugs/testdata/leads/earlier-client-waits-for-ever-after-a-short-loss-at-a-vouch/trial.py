"""A vouch loses the last append of a client of b4c77bc, and none of its renewals. In the control the client is of this release."""

from cluster import *

c = Cluster()
doors = ",".join(map(c.door, c.servers))
program = BIN if CONTROL else release("b4c77bc")
worker = spawn(program, "append", "dock", "--lease=1h", "--addr", doors, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def append(line):
    worker.stdin.write(line + b"\n")
    assert worker.stdout.readline(), "the append was not confirmed"


append(b"kept")
time.sleep(1)
for i in c.servers:  # a restart would bring a renewal
    c.procs[i].send_signal(signal.SIGSTOP)
time.sleep(0.1)
for i in c.servers:
    shutil.copytree(c.folder(i), f"{WORK}/snapshot{i}")
for i in c.servers:
    c.procs[i].send_signal(signal.SIGCONT)
append(b"lost")
roll_back(c, reboot=False)
c.up()
c.vouch(3, 2)
c.healthy()
worker.stdin.write(b"out of order\n")
if until(lambda: worker.poll() is not None, 20):
    end(0, f"the client exited with {worker.returncode}")
end(1, "the client still waits for its append after 20 s")
