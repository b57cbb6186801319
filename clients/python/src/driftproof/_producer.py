"""Publishes to an inbox."""

import asyncio
from collections import deque
from dataclasses import dataclass, field

from ._doors import Doors
from ._errors import ConflictError, DriftproofError, InvalidError
from ._settings import check_name
from ._subjects import Data, check_events, put_events
from ._tasks import Slice
from .v1 import driftproof_pb2 as pb

# An event counts for its bytes and _EVENT_COST. With that, a joined call is within both limits on a publish.
_EVENT_COST, _JOINED_BYTES, _WINDOW_BYTES = 32, 1 << 20, 4 << 20


@dataclass(slots=True)
class _Call:
    events: list[Data] = field(default_factory=list)
    size: int = 0
    answered: asyncio.Event = field(default_factory=asyncio.Event)


class Producer:
    """Publishes to one inbox. It needs no session, and closing the client flushes it.

    It numbers its events, and sends each again until it is stored. They are stored once, and those of one partition
    in the order of the calls. If one is not stored, no later one is.
    """

    id: str
    """With this and `stored`, a later process can go on where this one stopped."""
    next: int
    """The number that the next event is given. These numbers are the producer's own, and not a partition's."""
    stored: int
    """One past the last number that is known to be durable."""

    def __init__(self, doors: Doors, busy: set["Producer"], inbox: str, producer: str, first: int) -> None:
        self.id, self.next, self.stored = producer, first, first
        self._doors, self._busy, self._inbox, self._turn = doors, busy, inbox, Slice()
        self._calls: deque[_Call] = deque()  # the first is on its way, and events gather in the last
        self._size = 0
        self._sending: asyncio.Task[None] | None = None
        self._failure: DriftproofError | None = None

    async def send(self, *events: Data) -> int:
        """Number the events, and return the first number. `flush` gives the outcome.

        It waits only while 4 MiB are unconfirmed. Cancelling that wait does not withdraw the events.
        """
        number = self._add(events)
        while self._size >= _WINDOW_BYTES and self._calls:
            await self._calls[0].answered.wait()
        if self._turn.is_over():
            await asyncio.sleep(0)
        return number

    async def publish(self, *events: Data) -> int:
        """Send the events, and return the first number once they are durable. Concurrent calls travel together."""
        number = self._add(events)
        await self.flush()
        return number

    async def flush(self) -> int:
        """Wait for every event so far, and return the next number.

        If it raises, the producer has stopped, and the events from `stored` on may or may not be stored.
        """
        end = self.next
        if self._calls:
            await self._calls[-1].answered.wait()
        if self.stored < end:
            self._report_failure()
        return end

    def _report_failure(self) -> None:
        if self._failure:
            self._busy.discard(self)  # or else closing the client reports it
            raise self._failure

    def _add(self, events: tuple[Data, ...]) -> int:
        self._report_failure()
        if not events:
            raise InvalidError("a publish needs an event")
        size = check_events(events, self._doors.version)[0] + _EVENT_COST * len(events)
        if len(self._calls) < 2 or self._calls[-1].size + size > _JOINED_BYTES:
            self._calls.append(_Call())
        self._calls[-1].events += events
        self._calls[-1].size += size
        self._size += size
        self.next += len(events)
        if not self._sending:
            self._busy.add(self)
            self._sending = asyncio.create_task(self._send_all())
        return self.next - len(events)

    async def _send_all(self) -> None:
        try:
            while self._calls:
                call = self._calls[0]
                request = pb.PublishRequest(inbox=self._inbox, producer=self.id, number=self.stored)
                put_events(request, call.events)
                self.stored = (await self._doors.call("Publish", request, pb.PublishResponse)).next
                self._size -= self._calls.popleft().size
                call.answered.set()
            self._busy.discard(self)
        except DriftproofError as failure:
            self._fail(failure)
        self._sending = None

    def _fail(self, failure: DriftproofError) -> None:
        self._failure = failure
        while self._calls:
            self._calls.popleft().answered.set()


async def open_producer(
    doors: Doors, busy: set[Producer], inbox: str, producer: str | None, first: int | None, resume: bool
) -> Producer:
    check_name(inbox)
    if producer is not None:
        check_name(producer)
    if (first is not None) + resume > (producer is not None) or (first is not None and first < 1):
        raise InvalidError(
            "a producer takes at most one of first, which counts from 1, and resume, and either needs an id"
        )
    found = await doors.call("Publish", pb.PublishRequest(inbox=inbox, producer=producer), pb.PublishResponse)
    if first and first > found.next:
        raise ConflictError(f"the inbox expects this producer's number {found.next}, and not {first}")
    return Producer(doors, busy, inbox, found.producer, found.next if resume else first or 1)


async def flush_all(busy: set[Producer], patience: float, failure: DriftproofError) -> None:
    """Wait for all that the producers have sent, or else stop them and raise the failure."""
    try:
        async with asyncio.timeout(patience):
            outcomes = await asyncio.gather(*[producer.flush() for producer in busy], return_exceptions=True)
    except TimeoutError:
        raise failure from None
    finally:
        for producer in busy:
            if producer._sending:
                producer._sending.cancel()
            producer._fail(failure)
    for outcome in outcomes:
        if isinstance(outcome, BaseException):
            raise outcome
