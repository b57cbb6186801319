"""What a pool with partitions and a consumer group deal: blocks and shares. Each has one lease under it."""

import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import AbstractAsyncContextManager
from types import EllipsisType
from typing import Any

from . import _reads
from ._doors import Doors
from ._errors import InvalidError
from ._inbox import InboxReader, Items
from ._lease import Lease
from ._reads import Event, FeedPage
from ._subjects import Data
from ._tasks import coroutine_function
from .v1 import driftproof_pb2 as pb


class _Dealt:
    name: str
    """`Client.describe` shows the holder and the position under this name."""
    index: int
    """Its number in its pool or group, from 0. A block's is that of its partition."""
    token: int
    """The fencing token. Give it to any other store that must refuse a stale holder."""

    def __init__(self, lease: Lease) -> None:
        self._lease, self.name, self.index, self.token = lease, lease.shard, lease.index or 0, lease.token

    @property
    def held(self) -> bool:
        """As for a lease."""
        return self._lease.held

    @property
    def draining(self) -> bool:
        """As for a lease."""
        return self._lease.draining

    async def wait_draining(self) -> None:
        await self._lease.wait_draining()

    def until_draining(self) -> AbstractAsyncContextManager[None]:
        """As for a lease."""
        return self._lease.until_draining()


class Block(_Dealt):
    """One grant of adjacent shards of a pool, with one token and one cursor for them all."""

    shards: range
    """The pool's indexes of its shards."""
    cursor: bytes
    """The cursor of the last batch that was stored before this grant. It is empty if there was none."""

    def __init__(self, lease: Lease) -> None:
        super().__init__(lease)
        self.shards = range(self.index * lease._block_shards, (self.index + 1) * lease._block_shards)
        self.cursor, self._outbox, self._reading_inbox = lease.cursor, lease._outbox, False

    @property
    def stored(self) -> int:
        """How many of this grant's batches are known to be stored. They are the earliest."""
        return self._outbox.confirmed

    async def send(self, *items: tuple[int, Data], cursor: bytes) -> None:
        """Send pairs of a shard and an event, and the cursor, as one batch: all of it is stored, or none.

        With no items it saves the cursor alone. The order, the waiting and the errors are those of `Lease.send`.
        """
        lease, batch = self._lease, self._batch(items, cursor)
        if not lease._may_add():
            await lease._wait_to_send(cursor)
        lease._add(*batch)

    def _batch(
        self, items: tuple[tuple[int, Data], ...], cursor: bytes
    ) -> tuple[tuple[Data, ...], list[int], bytes, int]:
        lease, shards, events = self._lease, [], []
        for item in items:
            if not isinstance(item, tuple) or len(item) != 2 or type(item[0]) is not int:
                raise lease._invalid("an item must be a tuple of a shard's index and an event")
            if item[0] not in self.shards:
                ends = f"{self.shards[0]} to {self.shards[-1]}"
                raise lease._invalid(f"the block has the shards {ends}, and an item is for shard {item[0]}")
            shards.append(item[0])
            events.append(item[1])
        if not cursor:
            raise lease._invalid("every batch of a block must carry a cursor")
        return (batch := tuple(events)), shards, cursor, lease._check(batch, cursor)

    @coroutine_function
    def append(self, *items: tuple[int, Data], cursor: bytes) -> Coroutine[Any, Any, None]:
        """Send a batch, and return once it is durable. Cancelling it does not withdraw the batch: `flush` tells."""
        return self._lease._append(lambda: self._batch(items, cursor), lambda _: None)

    async def flush(self) -> int:
        """Wait for every batch so far. Return how many there are, or raise AppendError unless all are stored."""
        return (await self._lease._flush()).made

    async def read_inbox(self, inbox: str, handle: Callable[[Event], Items | Awaitable[Items]]) -> None:
        """Follow its partition of an inbox from its cursor on, and append the items that `handle` gives for each event.

        It returns once the block is draining. Each event's items are stored exactly once. But a later holder handles
        the event again if they were not stored, so `handle` should have no other effect. After an error it may be
        called again, and goes on where it stopped.
        """
        if self._reading_inbox:
            raise InvalidError(f"{self.name} is reading an inbox already, and has only one cursor")
        self._reading_inbox = True
        try:
            async with self.until_draining():
                await InboxReader(self, inbox).read(handle)
        finally:
            self._reading_inbox = False


class Share(_Dealt):
    """One grant of a part of a consumer group's streams. A stream always belongs to the same share."""

    def __init__(self, lease: Lease, doors: Doors, group: str, saved_from: dict[int, bytes]) -> None:
        super().__init__(lease)
        self._doors, self._group, self._saved = doors, group, lease.cursor
        self._saved_from = saved_from  # by share, where this consumer began the last read that saved a position

    async def pages(
        self, *, position: bytes | EllipsisType | None = ..., skip_trimmed: bool = False, max_events: int = 0
    ) -> AsyncIterator[FeedPage]:
        """Yield the share's events, page by page, until it is draining. A page begins only while the share is held.

        When the loop's body has finished with a page, the page's position is saved under the token. If the body
        breaks or raises, it is not. A page is empty only if it brings the news that the share has caught up.

        Args:
            position: Replaces the saved one, for a consumer that stores each page's position in one transaction
                with the page's effects. If it is None or empty, the share starts at its beginning.
            skip_trimmed: As for a feed.
            max_events: The most events in a page. By default the service sizes pages to the consumer's pace.
        """
        if not 0 <= max_events < 1 << 32:
            raise InvalidError(f"a page cannot have at most {max_events} events")
        start = (self._saved if position is ... else position) or b""
        request = pb.FeedRequest(
            group=self._group, part=self.index, position=start, skip_trimmed=skip_trimmed, limit=max_events
        )
        feed = _reads.feed(self._doors, request, follow=True)
        caught_up = False  # as the caller was last told
        # Each grant goes back to a position of the consumer's own, so to pass empty pages from there is no progress.
        # They are saved once, though, if the group's position is another, since a peek begins at that, and again after
        # a seek, whose position begins with 0xff.
        sought = self._saved.startswith(b"\xff")
        known = start == self._saved or (not sought and start == self._saved_from.get(self.index))
        progressed = position is ... or not known
        while not self.draining:
            async with self.until_draining():
                page = await anext(feed)
                while not self.held:  # another consumer may have the share by now
                    await self._lease._pipeline.writable.wait()
                    await self._lease._session.slice.give_way_if_over()
            if self._lease.draining:
                return
            if page.events or page.missed or (page.caught_up and not caught_up):
                caught_up, events, began = page.caught_up, len(page.events), time.monotonic_ns()
                yield page
                progressed = True
                if events:
                    request.ns_per_event = (time.monotonic_ns() - began) // events + 1
            if progressed:
                await self._lease.append(cursor=page.position)
                self._saved, self._saved_from[self.index] = page.position, start
