"""A block's first batch is sent again after its second. Nothing is ever trimmed."""

from cluster import *

c = Cluster()
s = c.servers
c.ok(s, "PutPool", {"name": "p", "shards": 2, "partitions": 1})
session = c.ok(s, "OpenSession", {"secret": "77", "leaseMs": 600000})["session"]
c.ok(s, "JoinPool", {"session": session, "counter": 1, "pool": "p", "blocks": True})
g = until(lambda: c.ok(s, "Changes", {"session": session, "waitMs": 1000}).get("changes"), 30)[0]


def save(n):
    return (
        c.insist(
            s,
            "Append",
            {
                "session": session,
                "shardId": g.get("shardId", 0),
                "token": g["token"],
                "seq": 1,
                "save": n,
                "cursor": b64(str(n)),
                "parts": [{"poolIndex": 0, "events": [b64(f"e{n}")]}],
            },
        )[0]
        or "stored"
    )


assert save(1) == "stored" and (CONTROL or save(2) == "stored")
answer = save(1)
verdict(
    answer != "stored",
    f"the repeat of a stored batch was answered {answer}, and the stream holds {seqs(c.ok(s, 'Read', {'shard': 'p/0'}))}",
)
