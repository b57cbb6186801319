"""Gets the consecutive pages of a stream or a feed.

A stream's reader that gets events and is quick has the door push the next pages. Anything may end a push, and the
reader then asks for its next page. So only that request meets errors, and only it tells a door that has failed.
See journal/features-in-other-languages.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator

from ._doors import POLL_MS, Doors
from ._errors import DriftproofError, LostEventsError, NoAnswerError
from ._tasks import now
from .v1 import driftproof_pb2 as pb

_POLL_GAP = 0.003  # lets events gather between the polls of a reader that has caught up
# Pushed pages grow old while they wait for the reader, and no header comes with them.
_QUICK, _LONGEST_PUSH = 0.25, 3.0
# A reader that has spent half a round trip on its pages, within these bounds, checks that those which were pushed
# meanwhile are not trimmed. A reply to a request would be as old.
_LEAST_UNCHECKED, _MOST_UNCHECKED = 0.01, 0.04


def _after(request: pb.ReadRequest, page: pb.ReadResponse) -> pb.ReadRequest:
    page.mark = page.mark or request.mark
    following = pb.ReadRequest(shard=request.shard, subject=request.subject, stale=request.stale, mark=page.mark)
    # A stale server's end may lie before the position that another has reached.
    setattr(following, "from", max(getattr(request, "from"), page.next))
    return following


def _end_of(page: pb.ReadResponse) -> int:
    return page.events[-1].seq + 1 if page.events else 0


async def _pushed(doors: Doors, request: pb.ReadRequest) -> AsyncGenerator[pb.ReadResponse, None]:
    door = await doors.watch.door()
    end, until_check = now() + _LONGEST_PUSH, _LEAST_UNCHECKED
    with contextlib.suppress(NoAnswerError, DriftproofError, TimeoutError):
        async with door.follow(request, _LONGEST_PUSH + _QUICK) as stream:
            while now() < end and not door.left.is_set():
                async with asyncio.timeout(2 * _QUICK):
                    page = pb.ReadResponse.FromString(await stream.read())
                came = now()
                yield page
                back = now()
                if back - came > _QUICK:
                    return
                if (until_check := until_check - (back - came)) < 0:
                    info = await doors.call("Describe", pb.DescribeRequest(shard=request.shard), pb.ShardInfo)
                    if info.first > page.next:
                        return
                    until_check = min(max((now() - back) / 2, _LEAST_UNCHECKED), _MOST_UNCHECKED)


async def stream_pages(doors: Doors, request: pb.ReadRequest) -> AsyncGenerator[pb.ReadResponse, None]:
    """Yield pages for ever. Each has a mark, if any so far had."""
    had = getattr(request, "from")  # the caller has had no event from this number on
    if (since := request.since_unix_ms) and request.subject:  # the read may begin at an event of any subject
        search = pb.ReadRequest()
        search.CopyFrom(request)
        search.subject = ""
        async with contextlib.aclosing(stream_pages(doors, search)) as pages:
            async for page in pages:
                request = _after(request, page)
                had = max((e.seq + 1 for e in page.events if e.subject == request.subject), default=had)
                yield page
                if any(e.time_unix_ms >= since for e in page.events):
                    break
    while True:
        asked = now()
        try:
            page = await doors.call("Read", request, pb.ReadResponse, request.wait_ms)
        except LostEventsError as lost:
            if not (request.subject and had <= lost.first < getattr(request, "from")):
                raise
            setattr(request, "from", lost.first)  # the lost events were all passed over
            continue
        request = polled = _after(request, page)
        had = _end_of(page) or had
        yield page
        if page.events and not request.stale and now() - asked < _QUICK:
            async with contextlib.aclosing(_pushed(doors, request)) as pushed:
                async for page in pushed:
                    request, had = _after(request, page), _end_of(page) or had
                    yield page
        if request is polled and page.next >= page.end:
            request.wait_ms = POLL_MS
            await asyncio.sleep(_POLL_GAP)


async def feed_pages(doors: Doors, request: pb.FeedRequest) -> AsyncGenerator[pb.FeedResponse, None]:
    """Yield pages for ever."""
    while True:
        page = await doors.call("Feed", request, pb.FeedResponse, request.wait_ms)
        request.position, request.from_now = page.position, False
        request.wait_ms = POLL_MS if page.caught_up else 0  # no wait may delay the news that the feed has caught up
        yield page
        if page.caught_up:
            await asyncio.sleep(_POLL_GAP)
