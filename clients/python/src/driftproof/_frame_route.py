"""The way of appends and renewals to one door.

They go as frames, which cost the door far less, whenever there is a connection for those, which the first append makes.
Otherwise they go over gRPC. That one rule covers a failover, a handshake that hangs, a refusal, and a proxy that passes
only HTTP/2.
"""

import asyncio
import itertools
import random
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

from ._directory import Directory
from ._errors import NoAnswerError, exception_for
from ._frame_connection import Ending, FrameConnection
from ._frames.reader import SESSION_ENDED, Notice, Probed, Reply, Welcome
from ._frames.unanswered import Answer, Request
from ._outbox import Copy
from ._tasks import Signal, Tasks, log, now
from .v1 import driftproof_pb2 as pb

if TYPE_CHECKING:
    from ._door import Door

_FIRST_PAUSE, _LONGEST_PAUSE = 1.0, 600.0
_LIGHT = 16 << 10  # a renewal does not go behind appends of a greater cost than this
_LEFT = "the client has left the door"

T = TypeVar("T")


class AbandonedError(Exception):
    """The sender has given up the answers that it waited for."""


def _settle(future: asyncio.Future[T], result: T) -> None:
    if not future.done():
        future.set_result(result)


class FrameRoute:
    def __init__(
        self,
        door: "Door",
        ips: Callable[[], Awaitable[list[str]]],
        directory: Directory,
        tasks: Tasks,
        dial_from: float,
    ) -> None:
        self.welcome: Welcome | None = None  # until the door has greeted the connection
        self.handshake_failed = False  # or is late, and the door has not been probed since
        self.changed = Signal()  # the connection was greeted, or has ended
        self.watchers: set[Callable[[], None]] = set()  # are called then too
        self.news = Signal()  # a session may have changes, or be told of them no longer
        self.streams: set[FrameStream] = set()
        self._door, self._ips, self._directory, self._tasks = door, ips, directory, tasks
        self._connection: FrameConnection | None = None
        self._renewals: dict[int, asyncio.Future[bytes | pb.Error | NoAnswerError]] = {}
        self._numbers = itertools.count(1)
        self._confirmed: set[int] = set()  # the sessions that were renewed on the connection, and so get notices
        self._noticed: dict[int, int] = {}  # the latest version that each session was told of
        self._dial_from, self._dialled_at, self._pause = dial_from, 0.0, _FIRST_PAUSE

    @property
    def is_open(self) -> bool:
        return self.welcome is not None and not self._door.left.is_set()

    def dial_by(self, time: float) -> None:
        self._dial_from = min(self._dial_from, time)

    def dial_if_due(self) -> None:
        if not self._connection and not self._door.left.is_set() and now() >= self._dial_from:
            self._dialled_at = now()
            self._connection = FrameConnection(self._door.addr, self._ips, self._directory, self._tasks, self)

    def handshake_left(self, patience: float) -> float:
        """Return how much longer a handshake is worth waiting for."""
        return max(self._dialled_at + patience - now(), 0) if self._connection and not self.welcome else 0

    def stream(self, secret: int) -> "FrameStream | None":
        if not (self.is_open and self._connection and self.welcome):
            return None
        self.streams.add(stream := FrameStream(self._connection, self.welcome, secret))
        return stream

    async def probe(self) -> Probed | None:
        if not (self.is_open and self._connection):
            return None
        answer: asyncio.Future[Probed | None] = asyncio.get_running_loop().create_future()
        self._connection.probe(lambda probed: _settle(answer, probed))
        return await answer

    @property
    def takes_renewal(self) -> bool:
        """Whether a renewal would be held up neither by events nor by a connection that hangs."""
        silent = not self._connection or self._connection.silent_since_renewal
        return self.is_open and not silent and sum(stream.cost for stream in self.streams) <= _LIGHT

    async def renew(self, request: pb.RenewRequest, limit: float) -> bytes:
        """It may still be answered after the door is left."""
        loop, number, connection = asyncio.get_running_loop(), next(self._numbers), self._connection
        assert connection
        answered = self._renewals[number] = loop.create_future()
        timer = loop.call_later(limit, _settle, answered, NoAnswerError("the renewal was not answered in time"))
        try:
            connection.renew(number, request.SerializeToString())
            answer: bytes | pb.Error | NoAnswerError = await answered
        finally:
            timer.cancel()
            del self._renewals[number]
            self._close_if_done()
        if isinstance(answer, pb.Error):
            raise NoAnswerError(answer.message) if answer.code == pb.CODE_UNAVAILABLE else exception_for(answer)
        if isinstance(answer, NoAnswerError):
            raise answer
        self._door.answers += 1
        self._directory.note_own(self._door.addr)
        if connection is self._connection:
            self._confirmed.add(request.session.secret)
        return answer

    def will_tell(self, secret: int, version: int) -> bool:
        """Say whether a session that has this version will be told of the next."""
        return self.is_open and secret in self._confirmed and self._noticed.get(secret, 0) <= version

    def leave(self) -> None:
        self._end_streams(_LEFT)
        self._close_if_done()

    def _close_if_done(self) -> None:
        if self._connection and self._door.left.is_set() and not self._renewals:
            self._connection.close(_LEFT)

    def welcomed(self, welcome: Welcome) -> None:
        self.welcome, self._door.leave_within = welcome, welcome.leave_within
        for stream in self.streams:
            stream.first_credit, stream.slot_sets = welcome.first_credit, welcome.slot_sets
        self._tell_of_change()

    def answered(self) -> None:
        self._door.answers += 1
        for stream in self.streams:
            stream.wake()

    def holding(self) -> None:
        for stream in self.streams:
            stream.held = stream.cost > 0

    def replied(self, reply: Reply) -> None:
        if answered := self._renewals.get(reply.renewal):
            _settle(answered, reply.answer)

    def noticed(self, notice: Notice) -> None:
        if notice.version == SESSION_ENDED:
            self._confirmed.discard(notice.secret)
            self._noticed.pop(notice.secret, None)
        else:
            self._noticed[notice.secret] = max(self._noticed.get(notice.secret, 0), notice.version)
        self.news.fire()

    def ended(self, ending: Ending, why: str) -> None:
        self.handshake_failed = ending is Ending.FAILED and not self.welcome
        self._connection = self.welcome = None
        self._confirmed.clear()
        self._noticed.clear()
        if ending is Ending.SERVED:
            self._pause = _FIRST_PAUSE
        elif not self._door.left.is_set():
            log.debug("appends to %s go over gRPC: %s", self._door.addr, why)
            pause = _LONGEST_PAUSE if ending is Ending.ONLY_HTTP else self._pause
            self._dial_from, self._pause = now() + random.uniform(pause / 2, pause), min(2 * pause, _LONGEST_PAUSE)
        for answered in self._renewals.values():
            _settle(answered, NoAnswerError(why))
        self._end_streams(why)

    def _end_streams(self, why: str) -> None:
        while self.streams:
            self.streams.pop().fail(NoAnswerError(why))
        self.news.fire()
        self._tell_of_change()

    def _tell_of_change(self) -> None:
        self.changed.fire()
        for watcher in self.watchers:
            watcher()


class FrameStream:
    """Does what an AppendStream of gRPC does."""

    most_requests = 1 << 20

    def __init__(self, connection: FrameConnection, welcome: Welcome, secret: int) -> None:
        self.first_credit, self.slot_sets = welcome.first_credit, welcome.slot_sets
        self.cost = 0  # of its unanswered requests
        self.held = False  # the door has had them all for some seconds, and has answered none
        self._connection, self._secret = connection, secret
        self._requests: deque[Request] = deque()
        self._failure: Exception | None = None
        self._changed = Signal()

    @property
    def outdated(self) -> bool:
        return self._failure is not None

    async def send(self, copies: Sequence[Copy], cost: int) -> None:
        self._requests.append(request := Request(copies, cost, now()))
        self.cost += cost
        self._connection.send(request, self._secret)

    async def receive(self) -> Answer:
        """What was answered in full still counts after a failure."""
        while not self._requests[0].answered:
            if self._failure:
                raise self._failure
            await self._changed.wait()
        request = self._requests.popleft()
        self.cost, self.held = self.cost - request.cost, False
        return request.answer

    def wake(self) -> None:
        if self._requests and self._requests[0].answered:
            self._changed.fire()

    def fail(self, failure: Exception) -> None:
        self._failure = self._failure or failure
        self._changed.fire()

    def abandon(self) -> None:
        self.fail(AbandonedError())
