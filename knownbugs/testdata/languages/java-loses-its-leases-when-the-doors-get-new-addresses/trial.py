"""The servers have a host name. They restart at a new address, as pods do, and the name follows at once.

The control restarts them at the old address. The hosts file is replaced only in the trial's mount namespace.
"""

from harness import *
from holders import CODE, hold


def sh(command):
    subprocess.run(command, shell=True, check=True)


def place(ip):
    sh(f"ip addr add {ip}/32 dev lo && printf '127.0.0.1 localhost\n{ip} db.test\n' >{WORK}/hosts")


place("10.9.0.1")
sh(f"mount --bind {WORK}/hosts /etc/hosts")
c = Cluster(host="db.test")
for name in CODE:
    hold(c, name, name, mode="discover")
for name in CODE:
    said(name, "stored")
time.sleep(1)
for node in c.nodes:
    c.kill(node)
time.sleep(2)
sh("ip addr del 10.9.0.1/32 dev lo")
place("10.9.0.1" if CONTROL else "10.9.0.2")
before = {name: len(log(name)) for name in CODE}
for node in c.nodes:
    c.start(node)
c.healthy()
back, lost = time.time(), []
for name in reversed(CODE):
    found = until(lambda: re.search(r"(?m)^(stored|failed:).*", log(name)[before[name] :]), 50)
    say(f"{name}, {time.time() - back:.1f} s after the cluster was healthy: {found and found[0]}")
    lost += [name] * (not found or found[1] != "stored")
verdict(bool(lost), f"the outage cost these clients their lease: {lost}")
