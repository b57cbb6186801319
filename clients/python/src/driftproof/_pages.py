"""Gets the consecutive pages of a stream or a feed.

A stream's reader that gets events and is quick has the door push the next pages. Anything may end a push, and the
reader then asks for its next page. So only that request meets errors, and only it tells a door that has failed.
See journal/features-in-other-languages.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator

from ._door import Door, NoAnswerError, PostponedError
from ._doors import POLL_MS, Doors
from ._errors import DriftproofError
from ._tasks import now
from .v1 import driftproof_pb2 as pb

_POLL_GAP = 0.003  # lets events gather between the polls of a reader that has caught up
# Pushed pages grow old while they wait for the reader, and no header comes with them.
_QUICK, _LONGEST_PUSH = 0.25, 3.0
_TURNS_TO_SEND = 2  # of the event loop: one for our task, and one for that of gRPC


def _after(request: pb.ReadRequest, page: pb.ReadResponse) -> pb.ReadRequest:
    page.mark = page.mark or request.mark
    following = pb.ReadRequest(shard=request.shard, subject=request.subject, stale=request.stale, mark=page.mark)
    # A stale server's end may lie before the position that another has reached.
    setattr(following, "from", max(getattr(request, "from"), page.next))
    return following


async def _pushed(door: Door, request: pb.ReadRequest) -> AsyncGenerator[pb.ReadResponse, None]:
    end = now() + _LONGEST_PUSH
    with contextlib.suppress(NoAnswerError, DriftproofError, TimeoutError):
        async with door.follow(request, _LONGEST_PUSH + _QUICK) as stream:
            while now() < end and not door.left.is_set():
                async with asyncio.timeout(2 * _QUICK):
                    page = pb.ReadResponse.FromString(await stream.read())
                came = now()
                yield page
                if now() - came > _QUICK:
                    return


async def stream_pages(doors: Doors, request: pb.ReadRequest) -> AsyncGenerator[pb.ReadResponse, None]:
    """Yield pages for ever. Each has a mark, if any so far had."""
    while True:
        asked = now()
        page = await doors.call("Read", request, pb.ReadResponse, request.wait_ms)
        request = polled = _after(request, page)
        yield page
        if page.events and not request.stale and now() - asked < _QUICK:
            async with contextlib.aclosing(_pushed(await doors.watch.door(), request)) as pushed:
                async for page in pushed:
                    request = _after(request, page)
                    yield page
        if request is polled and page.next >= page.end:
            request.wait_ms = POLL_MS
            await asyncio.sleep(_POLL_GAP)


async def _early(doors: Doors, request: pb.FeedRequest) -> pb.FeedResponse | None:
    """Try once. If that fails, the request that follows meets the cause again."""
    with contextlib.suppress(NoAnswerError, PostponedError, DriftproofError):
        return pb.FeedResponse.FromString(await doors.ask(await doors.watch.door(), "Feed", request))
    return None


async def feed_pages(doors: Doors, request: pb.FeedRequest) -> AsyncGenerator[pb.FeedResponse, None]:
    """Yield pages for ever. While a quick reader is behind, its next page is on its way. A group's may not be."""
    page, quick = None, False
    while True:
        is_early = page is not None
        page = page or await doors.call("Feed", request, pb.FeedResponse, request.wait_ms)
        behind = not page.caught_up
        page.caught_up = page.caught_up and not is_early  # the reader may have appended since it was asked for
        request.position, request.from_now = page.position, False
        request.wait_ms = POLL_MS if page.caught_up else 0  # no wait may delay the news that the feed has caught up
        began = now()
        early = asyncio.create_task(_early(doors, request)) if behind and quick and not request.group else None
        try:
            if early:
                for _ in range(_TURNS_TO_SEND):
                    await asyncio.sleep(0)
            yield page
            quick = now() - began < _QUICK
            if page.caught_up:
                await asyncio.sleep(_POLL_GAP)
            page = await early if early and quick else None
        finally:
            if early:
                early.cancel()
