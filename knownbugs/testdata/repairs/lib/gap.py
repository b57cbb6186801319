"""A set of three loses two disks, while the third node has missed some unsealed appends."""

from cluster import *


def lose(c, nodes, during, after=lambda: None):
    c.kill(nodes[2])
    during()
    for i in nodes[:2]:
        c.kill(i)
        shutil.rmtree(c.folder(i))
    for i in nodes:
        c.start(i)
    time.sleep(4)


def lines(name, a, b):
    return [f"{name}-{n}".encode() for n in range(a, b)]
