"""Publishes to an inbox."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from time import monotonic
from typing import Any

from ._door import PostponedError
from ._doors import Doors
from ._errors import ClosedError, ConflictError, DriftproofError, InvalidError, NoAnswerError, UnavailableError
from ._settings import check_name
from ._slices import loops_slice
from ._subjects import Data, check_events, put_events
from ._tasks import Signal, Tasks, Unbegun, coroutine_function, log, now, wait_up_to
from ._unreported import Report, Unreported, uncompared
from ._waits import Wait, teller
from .v1 import driftproof_pb2 as pb

# An event counts for its bytes and _EVENT_COST. With that, a joined call is within both limits on a publish.
_EVENT_COST, _WINDOW_BYTES = 32, 4 << 20
# Between these, a call is sized to take a quarter of a lease. So progress shows on a slow link, or at a key's limit.
_LEAST_JOINED, _MOST_JOINED = 16 << 10, 1 << 20
_COMPARES_SINCE = 7  # before this version of the cluster, a door may confirm repeats that it has not compared


@dataclass(eq=False, slots=True)
class _Waiter:
    """A call that waits for its numbers. A flush has no events."""

    events: tuple[Data, ...]
    size: int
    numbered: asyncio.Future[int]
    withdraws: bool  # if it is cancelled, so only its own task may add its events


class Producer:
    """Publishes to one inbox. It needs no session, and closing the client flushes it.

    It numbers its events, and sends each again until it is stored. They are stored once, and those of one partition
    in the order of the calls. If one is not stored, no later one is.
    """

    id: str
    """With this, a later process can go on where this one stopped."""
    next: int
    """The number that the next event is given. These numbers are the producer's own, and not a partition's."""
    stored: int
    """One past the last number that is known to be durable."""

    def __init__(self, producers: "Producers", inbox: str, found: pb.PublishResponse, first: int) -> None:
        self.id, self.next, self.stored = found.producer, first, first
        self._sent = first  # the inbox has the numbers from `stored` up to this, and has yet to compare their events
        self._all, self._inbox, self._turn, self._report = producers, inbox, loops_slice(), Report()
        self._line: deque[_Waiter] = deque()  # the first is a `send`
        self._unsent: deque[tuple[tuple[Data, ...], int, float]] = deque()  # with their size, and when they came
        self._on_stored = teller(producers.on_wait, inbox)
        self._size, self._joined = 0, _LEAST_JOINED
        self._answered, self._mark = Signal(), found.mark
        self._failure: DriftproofError | None = None
        self._uploading_until, self._unbegun = 0.0, Unbegun()

    async def send(self, *events: Data) -> int:
        """Number the events, and return the first number. `flush` gives the outcome.

        It waits only while 4 MiB are unconfirmed. If it raises or is cancelled, nothing was sent.
        """
        size = self._check(events)
        if not self._line and self._size < _WINDOW_BYTES and not self._turn.is_over():
            return self._add(events, size)
        waiter = self._line_up(events, size, withdraws=True)
        try:
            await waiter.numbered
            await self._turn.give_way_if_over()
            while self._size >= _WINDOW_BYTES and not self._failure:
                await self._answered.wait()
                await self._turn.give_way_if_over()
            self._report_stop(self._failure)
            return self._add(events, size)
        finally:
            self._line.remove(waiter)
            self._advance_line()

    @coroutine_function
    def publish(self, *events: Data) -> Coroutine[Any, Any, int]:
        """Send the events, and return the first number once they are durable. Concurrent calls travel together.

        Cancelling it does not withdraw the events: `flush` tells their outcome.
        """
        return self._unbegun.call(lambda: self._publish(events), lambda: self._publish_unheard(events))

    async def _publish(self, events: tuple[Data, ...]) -> int:
        number = await self._add_in_turn(events, self._check(events))
        await self._await_stored(number + len(events))
        return number

    def _publish_unheard(self, events: tuple[Data, ...]) -> None:
        """Take the events of a cancelled call. Its caller takes them for sent, so a refusal stops the producer."""
        if self._failure or self._unbegun.refusal:
            return
        try:
            size = self._check(events)
        except DriftproofError as refusal:
            self._all.unreported.note(self._report, refusal)
            raise
        if self._line:
            self._line_up(events, size)
        else:
            self._add(events, size)

    async def flush(self) -> int:
        """Wait for every event so far, including those of calls that still wait for room, and return the next number.

        If it raises, the events from `stored` on may or may not be stored. The producer has then stopped, unless they
        are repeats that the inbox compares only once all have been sent.
        """
        end = await self._unbegun.cover(self._flush_begun)
        self._report_stop(self._unbegun.refusal)
        return end

    async def _flush_begun(self) -> int:
        end = await self._add_in_turn((), 0)
        await self._await_stored(end)
        return end

    async def _await_stored(self, end: int) -> None:
        while self.stored < end:
            self._report_stop(self._failure)
            if self._sent == self.next:
                raise uncompared(self.id)
            await self._answered.wait()
        await self._turn.give_way_if_over()

    def _report_stop(self, why: DriftproofError | None) -> None:
        if why:
            self._all.unreported.told(self._report)
            raise why

    def _check(self, events: tuple[Data, ...]) -> int:
        self._report_stop(self._failure or self._unbegun.refusal)
        if self._all.sealed:
            raise ClosedError("the client is closed")
        if not events:
            raise InvalidError("a publish needs an event")
        return check_events(events, self._all.doors.version)[0] + _EVENT_COST * len(events)

    async def _add_in_turn(self, events: tuple[Data, ...], size: int) -> int:
        return await self._line_up(events, size).numbered if self._line else self._add(events, size)

    def _line_up(self, events: tuple[Data, ...], size: int, withdraws: bool = False) -> _Waiter:
        waiter = _Waiter(events, size, asyncio.get_running_loop().create_future(), withdraws)
        self._line.append(waiter)
        self._advance_line()
        return waiter

    def _advance_line(self) -> None:
        """Number the calls up to the next `send`, and give that its turn."""
        while self._line:
            first = self._line[0]
            number = 0 if first.withdraws else self._add(first.events, first.size)
            if not first.numbered.done():
                first.numbered.set_result(number)
            if first.withdraws:
                break
            self._line.popleft()
        self._note_busy()

    def _note_busy(self) -> None:
        if (self._line or self._sent < self.next) and not self._failure:
            self._all.busy.add(self)
        else:
            self._all.busy.discard(self)
            self._all.changed.fire()

    def _add(self, events: tuple[Data, ...], size: int) -> int:
        number, self.next = self.next, self.next + len(events)
        if events and not self._failure:
            self._unsent.append((events, size, monotonic()))
            self._size += size
            if number == self._sent:
                self._note_busy()
                self._all.tasks.start(self._send_all())
        return number

    async def _send_all(self) -> None:
        try:
            while self._unsent:
                await self._send_next()
        except DriftproofError as failure:
            self._fail(failure)
        except Exception as error:
            log.exception("the producer failed")
            self._fail(DriftproofError(f"the producer failed: {error!r}"))
        except BaseException:
            self._fail(self._failure or ClosedError("the producer's task ended before all events were published"))
            raise

    async def _send_next(self) -> None:
        events: list[Data] = []
        size, began, since = 0, now(), self._unsent[0][2]
        while self._unsent and (not events or size + self._unsent[0][1] <= self._joined):
            more, their_size, _ = self._unsent.popleft()
            events += more
            size += their_size
        most = min(2 * self._joined, _MOST_JOINED) if self._unsent else self._joined
        request = pb.PublishRequest(
            inbox=self._inbox, producer=self.id, number=self._sent, mark=self._mark, replay=True
        )
        put_events(request, events)
        reply = await self._call(request, size)
        self._sent, self._mark = reply.next, reply.mark
        if not reply.uncompared:
            self.stored = self._sent
        self._all.unreported.note_repeats(self._report, self.id, reply.uncompared)
        self._size -= size
        if self._on_stored:
            self._on_stored(len(events), since)
        self._all.confirmed_at = now()
        self._joined = int(max(_LEAST_JOINED, min(most, size * self._all.lease / 4 / max(now() - began, 1e-6))))
        self._answered.fire()
        self._note_busy()

    async def _call(self, request: pb.PublishRequest, size: int) -> pb.PublishResponse:
        """One large `send` shows no progress until it has arrived, so a close gives its first try more time."""
        doors = self._all.doors
        if size > self._joined:
            door = await doors.watch.door()
            self._uploading_until = now() + self._all.lease * size / _LEAST_JOINED
            try:
                with contextlib.suppress(NoAnswerError, PostponedError):
                    return pb.PublishResponse.FromString(await doors.ask(door, "Publish", request))
            finally:
                self._uploading_until = 0.0
        return await doors.call("Publish", request, pb.PublishResponse)

    def _fail(self, failure: DriftproofError) -> None:
        self._failure = failure
        self._unsent.clear()
        self._all.unreported.note(self._report, failure)
        self._answered.fire()
        self._note_busy()


class Producers:
    """The producers of one client."""

    def __init__(
        self, doors: Doors, lease: float, unreported: Unreported, on_wait: Callable[[Wait], object] | None = None
    ) -> None:
        self.on_wait = on_wait
        self.doors, self.lease, self.unreported, self.tasks = doors, lease, unreported, Tasks()
        self.busy: set[Producer] = set()  # those with unconfirmed events, or calls that wait
        self.changed, self.confirmed_at = Signal(), 0.0
        self.sealed = False  # they take no more events

    async def open(self, inbox: str, producer: str | None, first: int | None, resume: bool) -> Producer:
        check_name(inbox)
        if producer is not None:
            check_name(producer)
            if self.doors.version < _COMPARES_SINCE:
                raise InvalidError(
                    "a producer's id needs version 7 of the cluster: finish its upgrade, and connect again"
                )
        if (first is not None) + resume > (producer is not None) or (first is not None and first < 1):
            raise InvalidError(
                "a producer takes at most one of first, which counts from 1, and resume, and either needs an id"
            )
        found = await self.doors.call("Publish", pb.PublishRequest(inbox=inbox, producer=producer), pb.PublishResponse)
        if first and first > found.next:
            raise ConflictError(f"the inbox expects this producer's number {found.next}, and not {first}")
        return Producer(self, inbox, found, found.next if resume else first or 1)

    def seal(self) -> None:
        self.sealed, self.confirmed_at = True, now()

    async def flush(self) -> None:
        """After `seal`, wait for all that they have taken, or until none of it has been confirmed for a lease time."""
        while self.busy:
            left = max(self.confirmed_at + self.lease, *(p._uploading_until for p in self.busy)) - now()
            if left <= 0:
                return
            await wait_up_to(min(left, self.lease), self.changed)

    def abort(self) -> None:
        self.sealed = True
        for producer in list(self.busy):
            producer._fail(UnavailableError("the client closed before all events were published"))
        self.tasks.cancel()
