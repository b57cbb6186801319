"""A gateway loses its links to a set's nodes. A client may use only that door, or in the control any."""

from secured import *

c = Secured(gateways=1, sets=1)
[gateway] = c.gateways
c.must("set", "drain", 0)
c.put("s", [b"one"])
c.isolate(gateway, c.stores)
only = [] if CONTROL else ["--no-discovery"]
code = c.cli("append", "s", "--addr", c.door(gateway), *only, "--timeout", "30s", input=b"two\n", limit=40)[0]
c.put("other", [b"the set takes appends through other doors"])
end(code != 0, "the append was confirmed" if code == 0 else "the client of one door had no append confirmed for 30 s")
