"""A follower answers the check of `upgrade finish`, and goes back to the earlier release while the leader waits for the other.
In the control it has gone back before."""

from cluster import *

c = Cluster(program=release("93bd355b"))
c.upgrade()
back, slow = [i for i in c.servers if i != c.leader()]


def go_back():
    c.kill(back)
    c.start(back, binary=release("93bd355b"))


if CONTROL:
    go_back()
for delay in 2, 1.5, 2.5, 0.5:  # the check comes after a status, which waits for the slow server too
    c.healthy()
    c.kill(slow, signal.SIGSTOP)
    finish = spawn(BIN, "upgrade", "finish", "--addr", c.door(6 - back - slow), "--no-discovery")
    time.sleep(delay)
    go_back()
    c.kill(slow, signal.SIGCONT)
    if finish.wait() == 0:
        break
    if not CONTROL:
        c.kill(back)
        c.start(back)
if until(lambda: c.procs[back].poll() is not None, 10):
    end(1, f"the server that went back has stopped: {c.log(back).splitlines()[-1][-250:]}")
end(0, "the server that went back runs")
