"""An append is fenced, once with an earlier copy stored and once without. The lease must tell which."""

import asyncio

from doors import Doors
from driftproof.v1 import driftproof_pb2 as pb
from session import LostError, Session


class Revoking(Doors):
    async def call(self, name, request, reply, wait=0):
        if name == "Append":
            if request.events[0] == b"stored":
                await super().call(name, request, reply)  # as if this reply were lost
            await super().call("Revoke", pb.RevokeRequest(shard="pool/0", token=request.token), pb.Done)
        return await super().call(name, request, reply, wait)


async def main():
    doors, stop, outcomes = Revoking(), asyncio.Event(), []

    async def handle(lease):
        try:
            outcomes.append(await lease.append(b"cursor", b"not stored" if outcomes else b"stored"))
        except LostError:
            outcomes.append("lost")
            stop.set()
        assert not lease.held()

    await doors.call("PutPool", pb.PoolSpec(name="pool", shards=1), pb.ListPoolsResponse)
    await Session(doors, handle).work("pool", "test", 10_000, stop)
    page = await doors.call("Read", pb.ReadRequest(shard="pool/0"), pb.ReadResponse)
    assert outcomes == [1, "lost"], outcomes
    assert [e.data for e in page.events] == [b"stored"]


asyncio.run(main())
