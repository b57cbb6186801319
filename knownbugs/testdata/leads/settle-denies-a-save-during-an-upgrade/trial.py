"""A token saves a cursor and ends. The run in which it ended is lost, and that is accepted. In the control the upgrade was finished."""

from cluster import *

c = Cluster(servers=1, program=release("b4c77bc"))
c.upgrade()
nodes = c.add_set()
if CONTROL:
    c.finish()
c.must("set", "drain", 0)
lease = c.lease("s")
c.api("Append", dict(lease, save=1, cursor=noise(8).decode()))
c.api("CloseSession", {"session": lease["session"]})
for _ in range(2):  # the state itself remembers the latest tokens
    c.api("CloseSession", {"session": c.lease("s")["session"]})
c.put("other", [noise(2000) for _ in range(100)])
c.must("erase")
settle = lambda: c.call(1, "Settle", {"leases": [{"shardId": lease["shardId"], "token": lease["token"]}]})
assert settle()[1]["settlements"][0]["saves"] == "1"
for i in nodes:
    c.kill(i)
for i in nodes:
    os.remove(max(c.runs_of(i, 1), key=os.path.getsize))
c.up(nodes)
c.accept_loss()
code, answer = until(lambda: (a := settle())[0] != "UNAVAILABLE" and a, 20)
if code is None and answer["settlements"][0]["saves"] == "0":
    end(1, f"Settle says that the token made no save: {answer}")
end(0, f"Settle gave {code or answer}")
