"""Reads one stream, or many through the feed."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import NamedTuple

from ._doors import POLL_MS, Doors
from ._tasks import Slice
from .v1 import driftproof_pb2 as pb

_POLL_GAP = 0.003  # lets events gather between the polls of a reader that has caught up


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


def _event_about(shard: str, e: pb.Event) -> Event:
    event = _EventAbout(shard, e.seq, e.token, e.time_unix_ms, e.data)
    event.subject = e.subject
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


async def read(doors: Doors, request: pb.ReadRequest, follow: bool) -> AsyncIterator[MarkedEvent]:
    shard, since, end = request.shard, request.since_unix_ms, 0
    turn = Slice()
    while True:
        page = await doors.call("Read", request, pb.ReadResponse, request.wait_ms)
        end, mark = end or page.end, page.mark or request.mark
        for e in page.events:
            if not follow and e.seq >= end:
                return
            if not since or e.time_unix_ms >= since:
                since = 0
                if turn.is_over():
                    await asyncio.sleep(0)
                event = MarkedEvent(shard, e.seq, e.token, e.time_unix_ms, e.data)
                event.mark, event.subject = mark, e.subject
                yield event
        if not follow and page.next >= end:
            return
        # A stale server's end may lie before the position that another has reached.
        start = max(getattr(request, "from"), page.next)
        request = pb.ReadRequest(shard=shard, subject=request.subject, stale=request.stale, mark=mark)
        setattr(request, "from", start)
        if page.next >= page.end:
            request.wait_ms = POLL_MS
            await asyncio.sleep(_POLL_GAP)


async def feed(doors: Doors, request: pb.FeedRequest, follow: bool) -> AsyncIterator[FeedPage]:
    while True:
        page = await doors.call("Feed", request, pb.FeedResponse, request.wait_ms)
        events = [
            _event_about(s.shard, e) if e.subject else Event(s.shard, e.seq, e.token, e.time_unix_ms, e.data)
            for s in page.streams
            for e in s.events
        ]
        missed = [Missed(m.shard, m.before) for m in page.missed]
        yield FeedPage(events, missed, page.position, page.caught_up, page.lag_ms / 1000)
        request.position, request.from_now = page.position, False
        request.wait_ms = POLL_MS if page.caught_up else 0  # no wait may delay the news that the feed has caught up
        if page.caught_up:
            if not follow:
                return
            await asyncio.sleep(_POLL_GAP)
