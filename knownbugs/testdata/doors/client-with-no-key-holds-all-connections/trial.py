"""A server may open 1,024 files, so its door takes 256 connections. A prober with no key keeps that many open, and asks /livez on each."""

from dp import *

c = Cluster(servers=1, wrap=["prlimit", "--nofile=1024:1024"])
held = [c.connect() for _ in range(100 if CONTROL else 260)]
began, refusal = time.time(), ""
while time.time() - began < 75:  # longer than any of the door's timeouts
    for conn in held:
        if c.get("/livez", key="", conn=conn)[0] != 200:
            conn.close()
    rc, _, refusal = c.cli("append", "dock", "--timeout", "2s", input=b"event\n")
    if rc == 0:
        verdict(False, "a client with a key got in")
    time.sleep(5)
verdict(True, "for 75 s no client with a key got in: " + refusal.splitlines()[-2][:150])
