"""Pushed pages, with a made-up door and clock."""

import asyncio
import contextlib
import pickle
import unittest
from collections.abc import AsyncIterator
from typing import Any
from unittest import mock

from driftproof import _doors, _pages, _reads
from driftproof._errors import NoAnswerError
from driftproof.v1 import driftproof_pb2 as pb


class Service:
    """Stands for the doors, a door and its stream. A push breaks after two pages, and the feed has three."""

    def __init__(self) -> None:
        self.watch, self.left = self, mock.Mock(is_set=lambda: False)
        self.asked: list[str] = []

    async def door(self) -> "Service":
        return self

    @staticmethod
    def page(seq: int) -> bytes:
        return pb.ReadResponse(events=[pb.Event(seq=seq)], next=seq + 1, end=99, mark=f"m{seq}").SerializeToString()

    async def ask(self, _: object, name: str, request: Any) -> bytes:
        if name == "Read":
            self.asked.append(f"Read {getattr(request, 'from')} {request.mark}")
            return self.page(getattr(request, "from"))
        at = int(request.position)
        self.asked.append(f"Feed {at}")
        return pb.FeedResponse(position=b"%d" % min(at + 1, 3), caught_up=at >= 2).SerializeToString()

    async def call(self, name: str, request: Any, reply: Any, _: int) -> Any:
        return reply.FromString(await self.ask(self, name, request))

    @contextlib.asynccontextmanager
    async def follow(self, request: pb.ReadRequest, _: float) -> AsyncIterator[Any]:
        start = getattr(request, "from")
        self.asked.append(f"Follow {start} {request.mark}")
        yield mock.Mock(read=mock.AsyncMock(side_effect=[self.page(start), self.page(start + 1), NoAnswerError()]))


class Bursts(unittest.IsolatedAsyncioTestCase):
    async def test_reads_take_turns_and_hold_up_no_other_call(self) -> None:
        with mock.patch.multiple(_doors, Directory=mock.Mock(), Watch=lambda *_: Service()):
            doors: Any = _doors.Doors(mock.Mock(), False, 10)
        answer: asyncio.Future[bytes] = asyncio.Future()
        doors.ask = mock.Mock(return_value=answer)
        calls = [("Read", 0), ("Feed", 0), ("Describe", 0)] * 500 + [("Read", 1), ("Release", 0)]
        done = asyncio.gather(*(doors.call(name, pb.Done(), pb.Done, wait_ms) for name, wait_ms in calls))
        await asyncio.sleep(0)
        self.assertEqual(doors.ask.call_count, 1024 + 2)
        answer.set_result(b"")
        await done
        self.assertEqual(doors.ask.call_count, len(calls))


class Pages(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.service: Any = Service()
        self.clock = self.enterContext(mock.patch.object(_pages, "now", return_value=0))

    async def test_a_reader_asks_again_after_a_push_breaks_or_it_has_been_slow(self) -> None:
        pages = _pages.stream_pages(self.service, pb.ReadRequest.FromString(b"\x10\x01"))  # from 1
        for seq in range(1, 7):
            self.assertEqual((await anext(pages)).events[0].seq, seq)
            self.clock.return_value += seq == 5
        self.assertEqual(self.service.asked, ["Read 1 ", "Follow 2 m1", "Read 4 m3", "Follow 5 m4", "Read 6 m5"])

    async def test_a_feed_asks_for_no_page_that_a_trim_could_overtake(self) -> None:
        pages = _pages.feed_pages(self.service, pb.FeedRequest(position=b"0"))
        for count in 1, 2, 3:
            self.assertEqual(((await anext(pages)).caught_up, len(self.service.asked)), (count == 3, count))


class Events(unittest.TestCase):
    def test_an_event_has_five_fields_and_its_copies_keep_the_subject(self) -> None:
        event = _reads._event_about("s", pb.Event(seq=1, token=2, time_unix_ms=3, data=b"x", subject="parcel"))
        self.assertEqual([*event], ["s", 1, 2, 3, b"x"])
        for copy in event._replace(data=b"y"), pickle.loads(pickle.dumps(event)):
            self.assertEqual(copy.subject, "parcel")
