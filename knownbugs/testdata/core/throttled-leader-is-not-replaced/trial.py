from dp import *

c = Cluster()
lease, seq = c.lease(1, "s")
lead = c.leader()
door, third = [i for i in c.ids if i != lead]
slow, on = third if CONTROL else lead, True


def load(seconds):
    """Returns the mean time of an append, in ms."""
    global seq
    end, times = time.time() + seconds, []
    while time.time() < end:
        began = time.time()
        seq += c.append(door, lease, seq, os.urandom(400))[0] == 200
        times.append(time.time() - began)
        time.sleep(0.005)
    return 1000 * sum(times) / len(times)


def throttle():  # the server runs for 10 ms in every 50, as under a CPU quota
    while on:
        c.kill(slow, sig=signal.SIGSTOP)
        time.sleep(0.04)
        c.kill(slow, sig=signal.SIGCONT)
        time.sleep(0.01)


before = load(5)
threading.Thread(target=throttle, daemon=True).start()
load(10)
after = load(10)
named, now = c.status().get("slow"), c.leader()
on = False
verdict(
    now == slow and after > 3 * before,
    f"server {slow} has been throttled for 20 s, and server {now} leads; an append takes {after:.1f} ms, "
    f"and took {before:.1f}; status calls slow: {named}",
)
