from op import *

c = Cluster(before=lambda c: [mount_disk(c.folder(i), 20000, ext4=True) for i in c.servers])
p = Prometheus(c, c.servers)
a, b = [i for i in c.servers if i != c.leader()]
fail = (lambda i: c.kill(i)) if CONTROL else (lambda i: freeze(c.folder(i)))  # the control's servers die outright


def pages():
    time.sleep(20)
    say("firing:", firing := p.firing())
    return sorted({name for name, severity, _ in firing if severity == "page" and name != "DiskFillingUp"})


fail(a)
one = pages()
fail(b)
two = pages()
if c.cli("append", "dock", "--timeout", "3s", input=b"x\n", limit=10)[0] == 0:
    raise SystemExit("set-up: appends go on")
verdict(
    "NoSpareServer" not in one or not two,
    f"with one of three servers useless the pages are {one}; with two, and all appends stopped, they are {two}",
)
