"""The servers roll back to 0.7.0, change to no_record, and later all restart on this release. In the control they have not run it before."""

from cluster import *

old = release("93bd355b")
c = Cluster(program=old)
c.put("s", [b"one"])
if not CONTROL:
    c.upgrade()
c.bin, c.flags = old, ["--no-record"]
c.roll()
c.down()
c.bin = BIN
c.up()
code, out = c.cli("status", "--wait", "--timeout", "12s")
if code != 0 and "its record is gone" in out:
    end(1, "sound servers wait for a record that they no longer keep")
end(0 if code == 0 else 2, f"the status gave {code}: {out[:200]!r}")
