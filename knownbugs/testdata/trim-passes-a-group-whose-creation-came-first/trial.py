"""An unforced trim and the creation of a group are sent at once. The control sends them in turn, in either order."""

from cluster import *

ROUNDS = 40
c, outcomes = Cluster(), {}


def race(n):
    c.put(f"r{n}/a", [b"x"] * 10)
    result, spec = {}, {"name": f"g{n}", "shards": 1, "group": {"prefix": f"r{n}/"}}
    calls = [
        threading.Thread(target=lambda: result.update(trim=c.call(1, "Trim", {"shard": f"r{n}/a", "before": 6})[0])),
        threading.Thread(target=lambda: result.update(create=c.call(1, "PutPool", spec)[0])),
    ]
    for t in calls[:: 1 if n % 2 else -1]:
        t.start()
        if CONTROL:
            t.join()
    for t in calls:
        t.join()
    assert result["create"] is None, result
    return f"trim {result['trim'] or 'accepted'}, group gets {c.call(1, 'Feed', {'group': f'g{n}'})[0] or 'its events'}"


for outcome in map(race, range(ROUNDS)):
    outcomes[outcome] = outcomes.get(outcome, 0) + 1
say(outcomes)
if stopped := outcomes.get("trim accepted, group gets TRIMMED"):
    end(1, f"BUG: an unforced trim has stopped a group that was created before it, in {stopped} of {ROUNDS} rounds")
end(0, "ok: every round fits one order of the two commands")
