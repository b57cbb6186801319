"""Reads a block's partition of an inbox. The Go client's `ReadInbox` has the same cursors."""

import contextlib
import inspect
import re
from collections.abc import Awaitable, Callable, Iterable
from typing import TYPE_CHECKING

from . import _reads
from ._errors import DeniedError, InvalidError, NotFoundError, NotStoredError, TrimmedError
from ._reads import Event
from ._settings import check_name
from ._source import checksum, latest_cursor
from ._subjects import Data
from ._tasks import now
from .v1 import driftproof_pb2 as pb

if TYPE_CHECKING:
    from ._dealt import Block

Items = Iterable[tuple[int, Data]]

_CHECK_GAP = 5.0  # the reader of block 0 compares the inbox with the pool this often, since either may change
_CURSOR = re.compile(rb"([0-9]{1,15})(|[+!]| [0-9a-f]+)")
# A cursor needs no mark of its own, since it goes back together with the inbox.
_ANY_MARK = "any"
_PAST_END = "has been past the end of its partition"


class InboxReader:
    def __init__(self, block: "Block", inbox: str) -> None:
        check_name(inbox)
        self._block, self._doors = block, block._lease._session._doors
        self._inbox, self._partition = inbox, f"{inbox}/{block.index}"
        self._suffix = b" " + checksum(inbox).encode()  # it follows the number in the cursors
        self._checked_at = now()

    async def read(self, handle: Callable[[Event], Items | Awaitable[Items]]) -> None:
        await self._check_partitions()
        block, request = self._block, pb.ReadRequest(shard=self._partition, mark=_ANY_MARK)
        setattr(request, "from", await self._resume() + 1)
        async with contextlib.aclosing(_reads.read(self._doors, request, True, self._check_if_due)) as events:
            while True:
                try:
                    event = await anext(events)
                except TrimmedError as gone:
                    seek = f"`driftproof pool seek {block.name} --cursor {gone.first - 1}+`"
                    raise TrimmedError(f"{gone}; to go on without those events, run {seek}", gone.first) from None
                items = handle(event)
                if not isinstance(items, (list, tuple)) and inspect.isawaitable(items):  # the first test is far quicker
                    items = await items
                if block.draining:  # a function that has swallowed the cancellation may have returned too little
                    return
                try:
                    await block.send(*items, cursor=b"%d%b" % (event.seq, self._suffix))
                except NotStoredError as error:
                    if not isinstance(error.reason, InvalidError):
                        raise
                    refusal = f"the items for event {event.seq} of {event.shard} are refused: {error.reason}"
                    raise block._lease._invalid(refusal) from None

    async def _resume(self) -> int:
        """Return the last event that was handled. Refuse a cursor that would pass over others."""
        block = self._block
        cursor = latest_cursor(block) or b"0"

        def refusal(why: str) -> InvalidError:
            return InvalidError(f"the cursor {cursor!r} of {block.name} {why}: set it with `driftproof pool seek`")

        if not (fields := _CURSOR.fullmatch(cursor.strip())):
            raise refusal("is not a number in an inbox")
        last, suffix = int(fields[1]), fields[2]
        if suffix == b"!":
            raise refusal(_PAST_END)
        if last and suffix not in (b"", b"+", self._suffix):
            raise refusal("belongs to another inbox")
        kept = await self._doors.call("Describe", pb.DescribeRequest(shard=self._partition), pb.ShardInfo)
        if last >= kept.next:
            await block.send(cursor=b"%d!" % last)  # the refusal must outlast the partition's growth
            raise refusal(_PAST_END)
        if last and not suffix and (doubt := await self._doubt_about(last)):
            seek = f"`driftproof pool seek {block.name} --cursor '{last}{self._suffix.decode()}'`"
            raise InvalidError(
                f"the cursor {last} of {block.name} names no inbox, and {doubt}: "
                f"if it belongs to {self._inbox!r}, run {seek}, and otherwise seek to 0"
            )
        if suffix == b"+":
            last = max(last, kept.first - 1)
        if suffix != self._suffix:  # this tells retention that the block reads the inbox, and has accepted its cursor
            await block.send(cursor=b"%d%b" % (last, self._suffix))
        return last

    async def _doubt_about(self, last: int) -> str | None:
        """Say why the block may have read another inbox up to there. One that has stored an event is never deleted."""
        try:
            for name in "a", "b":  # no prefix covers both
                await self._doors.call("Describe", pb.DescribeRequest(shard=name), pb.ShardInfo)
        except DeniedError:
            return "may be that of one which this key does not reach"
        partitions = (await self._spec(self._inbox)).shards
        for pool in (await self._doors.call("ListPools", pb.ListPoolsRequest(), pb.ListPoolsResponse)).pools:
            if pool.spec.HasField("inbox") and pool.spec.shards == partitions and pool.spec.name != self._inbox:
                request = pb.DescribeRequest(shard=f"{pool.spec.name}/{self._block.index}")
                if last < (await self._doors.call("Describe", request, pb.ShardInfo)).next:
                    return f"fits {pool.spec.name!r} too"
        return None

    async def _check_if_due(self) -> None:
        if self._block.index == 0 and now() - self._checked_at >= _CHECK_GAP:
            await self._check_partitions()

    async def _check_partitions(self) -> None:
        """Refuse an inbox of which some partition would have no reader, or that would look empty for ever."""
        if not (spec := await self._spec(self._inbox)).HasField("inbox"):
            raise NotFoundError(f"there is no inbox {self._inbox!r}: create it with `driftproof inbox create`")
        blocks = (await self._spec(self._block.name.rpartition("/block/")[0])).partitions
        if spec.shards != blocks:
            counts = f"the inbox has {spec.shards} partitions and the pool has {blocks}"
            raise InvalidError(f"{counts}, and they must be equal")
        self._checked_at = now()

    async def _spec(self, name: str) -> pb.PoolSpec:
        try:
            listed = await self._doors.call("ListPools", pb.ListPoolsRequest(name=name), pb.ListPoolsResponse)
        except NotFoundError:
            return pb.PoolSpec()
        return listed.pools[0].spec
