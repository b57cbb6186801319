"""Sends a session's appends down one stream, and sends them again until they are answered."""

import asyncio
import random
from collections import deque
from collections.abc import Callable

from ._doors import FIRST_PATIENCE, LONGEST_PATIENCE, AppendStream, Doors, NoAnswerError
from ._errors import DriftproofError, exception_for
from ._outbox import Batch, Outbox
from ._tasks import Signal, wait_up_to
from ._term import Term
from .v1 import driftproof_pb2 as pb

_WINDOW_BYTES = 4 << 20
# A request takes batches until it has this much. One more of the largest size keeps it within the door's 7 MiB.
_REQUEST_BYTES, _REQUEST_BATCHES = 512 << 10, 2048
_REQUESTS_IN_FLIGHT = 4
_IDLE = 30.0  # the door would end the stream after a minute
_FIRST_PAUSE, _LONGEST_PAUSE = 0.008, 0.5
# Senders give the event loop back after this long, so that it can renew the session.
_SLICE = 0.002

Request = list[tuple[Outbox, Batch]]


class Pipeline:
    def __init__(self, doors: Doors, term: Term, failed: Callable[[Outbox, DriftproofError], None]) -> None:
        self.writable = Signal()
        self._doors, self._term, self._failed = doors, term, failed
        self._size = 0
        self._active: set[Outbox] = set()  # those with appends pending
        self._ready: dict[Outbox, None] = {}  # those with batches to send, in turn
        self._flights: deque[Request] = deque()
        self._sendable, self._sent = Signal(), Signal()
        self._stalled = False  # a batch was pushed back, so what follows it would be out of order
        self._slice_end: float | None = None
        self._pause, self._patience = _FIRST_PAUSE, FIRST_PATIENCE

    def has_room(self) -> bool:
        return self._term.remaining() > 0 and self._size < _WINDOW_BYTES

    def takes_at_once(self) -> bool:
        """Say whether a sender may go on without giving the event loop a turn."""
        if not self.has_room():
            return False
        if self._slice_end is None:
            self._slice_end = self._term.now + _SLICE
            asyncio.get_running_loop().call_soon(self._end_slice)
        return self._term.now < self._slice_end

    def _end_slice(self) -> None:
        self._slice_end = None

    def add(self, outbox: Outbox, events: tuple[bytes, ...], cursor: bytes, size: int) -> int:
        seq = outbox.next
        outbox.add(events, cursor, size)
        self._size += size
        if outbox not in self._ready:
            self._ready[outbox] = None
            self._active.add(outbox)
            self._sendable.fire()
        return seq

    def resume(self) -> None:
        self._sendable.fire()
        self.writable.fire()

    def remove(self, outbox: Outbox) -> None:
        """Send no more for a lease that is lost. Settling decides what it has pending."""
        if outbox in self._active:
            self._active.remove(outbox)
            self._ready.pop(outbox, None)
            outbox.rewind()
            self._size -= sum(batch.size for batch in outbox.waiting)
            self.writable.fire()

    async def run(self, session: pb.Session) -> None:
        while True:
            while not self._ready:
                await self._sendable.wait()
            door = self._doors.current
            stream = self._doors.append_stream(door)
            writer = asyncio.create_task(self._write(stream, session))
            try:
                await self._read(stream)
                if self._stalled and self._pause == _LONGEST_PAUSE:
                    self._doors.leave(door, "it keeps pushing appends back")
            except NoAnswerError as error:
                self._doors.leave(door, error)
                self._patience = min(2 * self._patience, LONGEST_PATIENCE)
            finally:
                writer.cancel()
                stream.close()
            self._flights.clear()
            self._stalled = False
            for outbox in self._active:
                outbox.rewind()
                self._ready[outbox] = None
            await asyncio.sleep(random.uniform(self._pause / 2, self._pause))
            self._pause = min(2 * self._pause, _LONGEST_PAUSE)

    async def _write(self, stream: AppendStream, session: pb.Session) -> None:
        while not self._stalled:
            if not self._ready or len(self._flights) >= _REQUESTS_IN_FLIGHT or not self._term.remaining():
                await self._sendable.wait()
                continue
            flight, request = self._take(), pb.AppendManyRequest(session=session)
            add = request.batches.add
            for outbox, batch in flight:
                add(
                    shard_id=outbox.shard_id,
                    token=outbox.token,
                    seq=batch.seq,
                    events=batch.events,
                    cursor=batch.cursor,
                )
            self._flights.append(flight)
            self._sent.fire()
            await stream.send(request)

    def _take(self) -> Request:
        flight: Request = []
        size = 0
        while self._ready and size < _REQUEST_BYTES and len(flight) < _REQUEST_BATCHES:
            outbox = next(iter(self._ready))
            del self._ready[outbox]
            if not outbox.waiting:
                continue
            batch = outbox.waiting.popleft()
            batch.sent = True
            outbox.flying.append(batch)
            flight.append((outbox, batch))
            size += batch.size
            if outbox.waiting:
                self._ready[outbox] = None
        return flight

    async def _read(self, stream: AppendStream) -> None:
        """Return when nothing is in flight, and the stream is either idle or stalled."""
        while True:
            if not self._flights and not self._stalled:
                await wait_up_to(_IDLE, self._sent)
            if not self._flights:
                return
            reply = await stream.receive(self._patience)
            flight = self._flights.popleft()
            if reply.stored + len(reply.failures) != len(flight):
                raise NoAnswerError("a reply does not match its request")
            failures = {failure.index: failure.error for failure in reply.failures}
            for index, (outbox, batch) in enumerate(flight):
                if outbox in self._active:
                    self._answer(outbox, batch, failures.get(index))
            if not self._stalled:
                self._pause, self._patience = _FIRST_PAUSE, FIRST_PATIENCE
            self.resume()

    def _answer(self, outbox: Outbox, batch: Batch, error: pb.Error | None) -> None:
        # TRIMMED says that this token has stored the numbers, and the client gave them to this batch alone.
        if error is None or error.code == pb.CODE_TRIMMED:
            self._size -= outbox.confirm(batch.end)
            if not outbox.pending:
                self._active.remove(outbox)
                self._ready.pop(outbox, None)
        elif error.code in (pb.CODE_UNAVAILABLE, pb.CODE_OUT_OF_ORDER, pb.CODE_INTERNAL):
            self._stalled = True
        else:
            self._failed(outbox, exception_for(error))
