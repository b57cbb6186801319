from dp import *

c = Cluster()
leader = c.leader()
p = spawn("client", os.environ["PROGRAM"], c.door(leader % 3 + 1), "plain" if CONTROL else "gzip", 200, env=c.env, stdin=subprocess.PIPE)
if not until(lambda: "leased" in log("client"), 20):
    raise SystemExit("set-up: " + log("client"))
c.kill(leader, signal.SIGSTOP)  # commits take 150 ms for a moment
p.stdin.close()
time.sleep(0.15)
c.kill(leader, signal.SIGCONT)
p.wait(60)
last = log("client").splitlines()[-1]
verdict(last != "all stored", last)
