from op import *

c = Cluster()
c.must("append", "dock", input=b"first\n")
leader = c.leader()
victim = next(i for i in c.servers if i != leader) if CONTROL else leader
shutil.rmtree(c.folder(victim))  # "delete its data folder", on the wrong machine
time.sleep(3)
began = time.time()
append = spawn("append", "sh", "-c", f"echo second | exec {BIN} append dock --timeout 100s", env=c.env)
time.sleep(3)
c.show("status")
until(lambda: append.poll() is not None, 100)
took = time.time() - began
say("the end of that server's log:", log(f"node{victim}").replace(WORK, ".").splitlines()[-1])
free = shutil.disk_usage(c.data).free >> 30
verdict(
    took > 12,
    f"with the folder of {'a follower' if CONTROL else 'the leader'} gone, two sound servers and {free} GiB free, an append "
    + ("is not taken" if append.poll() != 0 else f"took under {took:.0f} s" if took <= 12 else f"took {took:.0f} s"),
)
