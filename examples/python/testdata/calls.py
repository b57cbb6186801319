"""Makes calls with the stub that protoc generates."""

import os

import grpc

from driftproof.v1 import driftproof_pb2 as pb
from driftproof.v1.driftproof_pb2_grpc import DriftproofStub

api = DriftproofStub(grpc.insecure_channel(os.environ["DRIFTPROOF_ADDR"]))
session = api.OpenSession(pb.OpenSessionRequest(lease_ms=600_000)).session
(grant,) = api.Acquire(pb.AcquireRequest(session=session, counter=1, shards=["dock"])).changes


def append(seq, *events):
    """Return the next number, or the code of the refusal."""
    batch = pb.AppendRequest(session=session, shard_id=grant.shard_id, token=grant.token, seq=seq, events=events)
    try:
        return api.Append(batch).next
    except grpc.RpcError as error:
        return dict(error.trailing_metadata()).get("driftproof-code", error.code())


large = os.urandom(1 << 20)
assert append(1, b"a") == append(1, b"a") == 2
assert append(1, b"b") == "CONFLICT"
assert append(3, b"c") == "OUT_OF_ORDER"
assert append(2, large + b"x") == "INVALID"
assert append(2, large * 8) == grpc.StatusCode.RESOURCE_EXHAUSTED

pages = api.Follow(pb.ReadRequest(shard="dock"))
assert [e.data for e in next(pages).events] == [b"a"]
assert append(2, large, large, large, large) == 6
assert [next(pages).events[0].data for _ in range(4)] == [large] * 4
pages.cancel()
assert api.Read(pb.ReadRequest(shard="dock", last=1)).events[0].seq == 5

page, fed = pb.FeedResponse(), []
while not page.caught_up:
    page = api.Feed(pb.FeedRequest(position=page.position))
    fed += [e.seq for stream in page.streams for e in stream.events]
assert fed == [1, 2, 3, 4, 5]

api.Revoke(pb.RevokeRequest(shard="dock", token=grant.token))
assert append(6, b"late") == "FENCED"
(settled,) = api.Settle(pb.SettleRequest(leases=[pb.LeaseRef(shard_id=grant.shard_id, token=grant.token)])).settlements
assert settled.ended and settled.end == 6
