"""Reads one stream, or many through the feed."""

import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from time import monotonic
from typing import Any, NamedTuple, Self

from ._doors import Doors
from ._pages import feed_pages, stream_pages
from ._slices import loops_slice
from .v1 import driftproof_pb2 as pb

_make = tuple.__new__  # a third of the cost of a named tuple's own constructor


class Event(NamedTuple):
    """One stored event."""

    shard: str
    seq: int
    token: int
    """That of the lease under which it was stored."""
    time_unix_ms: int
    data: bytes

    @property
    def time(self) -> datetime:
        """The leader's wall clock. It is a label, and need not grow along the stream."""
        return datetime.fromtimestamp(self.time_unix_ms / 1000, UTC)

    @property
    def subject(self) -> str:
        """What it is about, or empty."""
        return ""


class _EventAbout(Event):
    subject: str = ""

    def _replace(self, /, **fields: Any) -> Self:
        """Keep the subject and the mark, which are no fields, so that an event unpacks into five values."""
        event = super()._replace(**fields)
        event.__dict__.update(self.__dict__)
        return event


def _event_about(shard: str, e: pb.Event) -> Event:
    event = _make(_EventAbout, (shard, e.seq, e.token, e.time_unix_ms, e.data))
    event.__dict__ = {"subject": e.subject}
    return event


class MarkedEvent(_EventAbout):
    """An event that `Client.read` yields."""

    mark: str = ""
    """Names the history that it comes from. Save it with `seq`, and give it to the read that resumes after it."""


class Missed(NamedTuple):
    """A feed passed over deleted events of a stream, all with numbers below `before`."""

    shard: str
    before: int


@dataclass(frozen=True)
class FeedPage:
    """One step of a feed. It may hold no events and still move the position."""

    events: list[Event]
    """Those of one stream come in order, with no gap or repeat, within and across pages."""
    missed: list[Missed]
    position: bytes
    """Valid on any server. Save it once the page's events are handled."""
    caught_up: bool
    lag: float
    """How many seconds the position is behind."""


@dataclass(frozen=True)
class ShardInfo:
    """A shard's holder, and its stream, which has the numbers from `first` up to, not including, `next`."""

    shard: str
    held: bool
    worker: str
    token: int
    first: int
    next: int
    cursor: bytes


async def read(
    doors: Doors, request: pb.ReadRequest, follow: bool, after_page: Callable[[], Awaitable[None]] | None = None
) -> AsyncGenerator[MarkedEvent, None]:
    shard, since, end, mark = request.shard, request.since_unix_ms, 0, ""
    only = request.subject if since else ""  # the first pages of a read from a time have all subjects
    turn = loops_slice()
    async with contextlib.aclosing(stream_pages(doors, request)) as pages:
        async for page in pages:
            if page.mark.partition("-")[0] != mark.partition("-")[0]:  # in a new epoch, the stream may be shorter
                end = 0
            end, mark = end or page.end, page.mark
            for e in page.events:
                if (seq := e.seq) >= end and not follow:
                    return
                if not since or e.time_unix_ms >= since:
                    since = 0
                    if monotonic() >= turn.end and turn.is_over():
                        await turn.give_way()
                    if only and e.subject != only:
                        continue
                    event = _make(MarkedEvent, (shard, seq, e.token, e.time_unix_ms, e.data))
                    event.__dict__ = {"mark": mark, "subject": e.subject}
                    yield event
            if not follow and page.next >= end:
                return
            if after_page:
                await after_page()


async def feed(doors: Doors, request: pb.FeedRequest, follow: bool) -> AsyncIterator[FeedPage]:
    end = 0  # of the log, as the first page gave it
    async with contextlib.aclosing(feed_pages(doors, request)) as pages:
        async for page in pages:
            await loops_slice().give_way_if_over()
            events = [
                _event_about(shard, e) if e.subject else _make(Event, (shard, e.seq, e.token, e.time_unix_ms, e.data))
                for s in page.streams
                for shard in (s.shard,)
                for e in s.events
            ]
            missed = [Missed(m.shard, m.before) for m in page.missed]
            yield FeedPage(events, missed, page.position, page.caught_up, page.lag_ms / 1000)
            end = end or page.end
            if not follow and (page.caught_up or 0 < end <= page.reached):
                return
