"""All machines lose power, which empties the witness folders. Two of three come back with good disks."""

from secured import *

c = Secured()
c.put("s", [b"a"])
for n in c.servers:
    c.kill(n)
    shutil.rmtree(c.witness(n))
for n in c.servers[: 3 if CONTROL else 2]:
    c.start(n)
works = until(lambda: c.cli("append", "s", "--timeout", "3s", input=b"b\n", limit=10)[0] == 0, 40)
end(not works, "appends go on" if works else "no append for 40 s, with two of three servers up on good disks")
