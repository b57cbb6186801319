"""Reads a block's partition of an inbox."""

from collections.abc import AsyncIterator

from . import _reads
from ._doors import Doors
from ._errors import InvalidError, NotFoundError
from ._reads import Event
from ._settings import check_name
from .v1 import driftproof_pb2 as pb


async def _spec(doors: Doors, name: str) -> pb.PoolSpec:
    try:
        return (await doors.call("ListPools", pb.ListPoolsRequest(name=name), pb.ListPoolsResponse)).pools[0].spec
    except NotFoundError:
        return pb.PoolSpec()


async def follow_partition(doors: Doors, inbox: str, block: str, cursor: bytes) -> AsyncIterator[Event]:
    """Refuse an inbox of which some partition would have no reader, or that would look empty for ever."""
    check_name(inbox)
    pool, _, index = block.rpartition("/block/")
    if cursor and not cursor.strip().isdigit():
        raise InvalidError(f"the cursor {cursor!r} of {block} is not a number in an inbox: set it with `pool seek`")
    if not (spec := await _spec(doors, inbox)).HasField("inbox"):
        raise NotFoundError(f"there is no inbox {inbox!r}: create it with `driftproof inbox create`")
    if spec.shards != (blocks := (await _spec(doors, pool)).partitions):
        raise InvalidError(f"the inbox has {spec.shards} partitions and the pool has {blocks}, and they must be equal")
    request = pb.ReadRequest(shard=f"{inbox}/{index}")
    setattr(request, "from", int(cursor or b"0") + 1)
    return _reads.read(doors, request, follow=True)
