"""Two workers share a pool. One fails on one of its four shards, which the other could serve. In the control it fails on all."""

from cluster import *

c = Cluster(servers=1)
door = c.leader()
c.must("pool", "create", "p", "--shards", 8)


class Worker:
    def __init__(self):
        self.session = self.ask("OpenSession", secret=str(random.getrandbits(63) | 1), leaseMs=20000)["session"]
        self.counter = self.have = self.renewals = 0
        self.command("JoinPool", pool="p")

    def ask(self, method, **body):
        return c.ok(door, method, body)

    def command(self, method, **body):
        self.counter += 1
        self.ask(method, session=self.session, counter=self.counter, **body)

    def work(self, fails):
        """Handles the latest changes, and returns the shards that it has stored to."""
        stored = []
        self.renewals += 1
        update = self.ask("Renew", session=self.session, number=self.renewals, heard=self.renewals - 1, have=self.have)
        for g in update.get("changes", []):
            self.have, lease = int(g["version"]), {"shardId": g.get("shardId", 0), "token": g["token"]}
            if g["kind"] == "KIND_RECALLED" or fails(g["shard"]):
                self.command("Release", leases=[lease])
            elif g["kind"] == "KIND_GRANTED":
                self.ask("Append", session=self.session, seq=g["next"], events=[b64(b"a")], **lease)
                stored.append(g["shard"])
        return stored


sick, well, failures, served = Worker(), Worker(), [], set()


def fails(shard):
    if CONTROL or not failures or shard == failures[0]:
        failures.append(shard)
        return True


def all_served():
    served.update(sick.work(fails), well.work(lambda _: False))
    return len(served) == 8


until(all_served, 90)
verdict(len(served) < 8, f"after 90 s, {8 - len(served)} of 8 shards had stored nothing, with {len(failures)} failures at one worker")
