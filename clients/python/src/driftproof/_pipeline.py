"""Sends a session's appends to one storage set down one stream, and sends them again until they are answered."""

import asyncio
import random
from collections import deque
from collections.abc import Callable

from ._door import AppendStream, Door, NoAnswerError
from ._doors import FIRST_PAUSE, LONGEST_PAUSE, Doors
from ._errors import DriftproofError, LostError, exception_for
from ._outbox import Batch, Outbox
from ._path import Path
from ._slices import Slice
from ._subjects import Data
from ._tasks import Signal, now, run_beside, wait_up_to
from ._term import Term
from ._window import Window
from .v1 import driftproof_pb2 as pb

# A request takes batches until it has this much. One more of the largest size keeps it within the door's 7 MiB.
_REQUEST_BYTES, _REQUEST_BATCHES = 512 << 10, 2048
_REQUESTS_IN_FLIGHT = 4
_LINGER, _FEW_BATCHES = 0.02, 64
_IDLE = 30.0  # the door would end the stream after a minute
_STOPPED_SET_PAUSE = 0.5

_CONFIRMED_IS_GONE = "the service no longer has appends that it confirmed, so its disks have gone back"

# With each batch goes whether all earlier ones of its lease were confirmed when this copy was sent.
Request = list[tuple[Outbox, Batch, bool]]


class ConfirmedIsGoneError(LostError):
    """A batch is out of order, though all earlier ones were confirmed before it was sent."""


class Pipeline:
    """A stream's replies come in order, so each set has its own."""

    def __init__(
        self,
        doors: Doors,
        term: Term,
        turn: Slice,
        path: Path,
        storage_set: int,
        failed: Callable[[Outbox, DriftproofError], None],
        moved: Callable[[Outbox, int], None],
    ) -> None:
        self.writable, self.window, self.path, self._turn = Signal(), Window(), path, turn
        self._watch, self._term, self._failed, self._moved = doors.watch, term, failed, moved
        self._set, self._kind = storage_set, f"appends to set {storage_set}"
        self._active: set[Outbox] = set()  # those with appends pending
        self._ready: dict[Outbox, None] = {}  # those with batches to send, in turn
        self._flights: deque[Request] = deque()
        self._sendable, self._sent = Signal(), Signal()
        self._stalled = False  # a batch was pushed back, so what follows it would be out of order
        self._resting: set[Outbox] = set()  # those that a stopped set has refused, until their pause ends
        self._pause = FIRST_PAUSE
        self._waiting_since = 0.0  # for the latest reply
        self._stored = self._refused = False  # a batch, since the last look; the latest batch that was answered

    def has_progressed(self) -> bool:
        """Say whether it has stored a batch since the last call, or one may be crossing a slow link."""
        stored, self._stored = self._stored, False
        return stored or (bool(self._active) and not self._refused)

    def has_room(self, outbox: Outbox) -> bool:
        return self._term.remaining() > 0 and self.window.has_room(outbox)

    def add(self, outbox: Outbox, events: tuple[Data, ...], shards: list[int] | None, cursor: bytes, size: int) -> int:
        seq = outbox.next
        outbox.add(events, shards, cursor, size)
        self.window.count(outbox, size)
        if outbox not in self._ready and not outbox.parked:
            self._activate(outbox)
        return seq

    def adopt(self, outbox: Outbox) -> None:
        """Take over what another pipeline has removed."""
        if outbox.pending:
            self.window.count(outbox, outbox.size)
            self._activate(outbox)

    def _activate(self, outbox: Outbox) -> None:
        self._ready[outbox] = None
        self._active.add(outbox)
        self._sendable.fire()

    def resume(self) -> None:
        self._sendable.fire()
        self.writable.fire()

    def remove(self, outbox: Outbox) -> None:
        """Send no more for a lease that has moved or is lost. Settling decides what a lost one has pending."""
        if outbox in self._active:
            self._active.remove(outbox)
            self._ready.pop(outbox, None)
            self._resting.discard(outbox)
            outbox.rewind()
            self.window.count(outbox, -outbox.size)
            self.writable.fire()

    async def run(self, session: pb.Session) -> None:
        while True:
            while not self._ready:
                self.path.worked()  # nothing waits for it
                await self._sendable.wait()
            door = await self._watch.door()
            try:
                await self._stream(door, session)
            except NoAnswerError:
                self._watch.failed(door, self._kind, self._waiting_since)
                if not self._stalled:
                    self.path.failed(self._waiting_since)
            self._flights.clear()
            self._stalled = False
            for outbox in self._active:
                outbox.rewind()
                if outbox not in self._resting:
                    self._ready[outbox] = None
            await asyncio.sleep(random.uniform(self._pause / 2, self._pause))
            self._pause = min(2 * self._pause, LONGEST_PAUSE)

    async def _stream(self, door: Door, session: pb.Session) -> None:
        self._waiting_since = now()
        if self.path.in_doubt:
            with self._watch.expecting(door):
                await door.probe_wide()
            self.path.worked()
        async with door.append_stream() as stream:
            await run_beside(self._read(door, stream), self._write(stream, session))
        if self._stalled:
            raise NoAnswerError("the door pushes appends back")

    async def _write(self, stream: AppendStream, session: pb.Session) -> None:
        gathering_since, turn = 0.0, self._turn
        while not self._stalled:
            if not self._ready or len(self._flights) >= _REQUESTS_IN_FLIGHT or not self._term.remaining():
                await self._sendable.wait()
                continue
            # A batch costs more than an event. So while the program sends as fast as it can, events gather.
            gathering_since, used_up = gathering_since or now(), turn.used_up
            if len(self._ready) > _FEW_BATCHES and now() - gathering_since < _LINGER:
                for _ in range(2):
                    await asyncio.sleep(0)
                if turn.used_up == used_up:
                    gathering_since -= _LINGER
                continue
            request = pb.AppendManyRequest(session=session)
            self._flights.append(self._take(request))
            self._sent.fire()
            if not self._ready:
                gathering_since = 0
            await stream.send(request)

    def _take(self, request: pb.AppendManyRequest) -> Request:
        flight: Request = []
        size = 0
        while self._ready and size < _REQUEST_BYTES and len(flight) < _REQUEST_BATCHES:
            outbox = next(iter(self._ready))
            del self._ready[outbox]
            if not outbox.sendable:
                continue
            first = not outbox.flying
            batch = outbox.take(request)
            flight.append((outbox, batch, first))
            size += batch.size
            if outbox.sendable:
                self._ready[outbox] = None
        return flight

    async def _read(self, door: Door, stream: AppendStream) -> None:
        """Return when nothing is in flight, and the stream is either idle or stalled."""
        while True:
            if not self._flights and not self._stalled:
                await wait_up_to(_IDLE, self._sent)
            if not self._flights:
                return
            if not self._stalled:
                self._waiting_since = now()
            with self._watch.expecting(door):
                reply = await stream.receive()
            self.path.worked()
            flight = self._flights.popleft()
            if reply.stored + len(reply.failures) != len(flight):
                raise NoAnswerError("a reply does not match its request")
            failures, sets = {failure.index: failure for failure in reply.failures}, list(reply.sets)
            for index, (outbox, batch, first) in enumerate(flight):
                if outbox in self._active:
                    self._answer(outbox, batch, first, failures.get(index), sets[index] if index < len(sets) else 0)
            if not self._stalled:
                self._pause = FIRST_PAUSE
                self._watch.succeeded(door, self._kind)
            self.resume()

    def _answer(
        self, outbox: Outbox, batch: Batch, first: bool, failure: pb.BatchFailure | None, storage_set: int
    ) -> None:
        # TRIMMED says that this token has stored the numbers, and the client gave them to this batch alone.
        if failure is None or failure.error.code == pb.CODE_TRIMMED:
            self._stored, self._refused = True, False
            self.window.confirm(outbox, batch.made)
            self._resting.discard(outbox)
            if not outbox.pending:
                self._active.remove(outbox)
                self._ready.pop(outbox, None)
            elif outbox.sendable:
                self._ready[outbox] = None
            if storage_set != self._set:
                self._moved(outbox, storage_set)
        elif failure.error.code == pb.CODE_OUT_OF_ORDER and first:
            self._failed(outbox, ConfirmedIsGoneError(_CONFIRMED_IS_GONE))
        elif failure.error.code not in (pb.CODE_UNAVAILABLE, pb.CODE_OUT_OF_ORDER, pb.CODE_INTERNAL):
            self._failed(outbox, exception_for(failure.error))
        elif failure.set_stopped:
            self._refused = True
            self._park(outbox)
        elif outbox not in self._resting:
            self._refused = self._stalled = True

    def _park(self, outbox: Outbox) -> None:
        if not outbox.parked:
            self.window.park(outbox)
        outbox.rewind()
        self._ready.pop(outbox, None)
        if not self._resting:
            asyncio.get_running_loop().call_later(_STOPPED_SET_PAUSE, self._try_parked)
        self._resting.add(outbox)

    def _try_parked(self) -> None:
        self._ready.update(dict.fromkeys(self._resting))
        self._resting.clear()
        self._sendable.fire()
