"""Sends a session's appends to one storage set down one stream, and sends them again until they are answered."""

import asyncio
import contextlib
import random
from collections import deque
from collections.abc import Callable

from ._door import AppendStream, Door
from ._doors import FIRST_PAUSE, LONGEST_PAUSE, Doors
from ._errors import DriftproofError, LostError, NoAnswerError, exception_for
from ._frame_route import AbandonedError, FrameStream
from ._frames.flow import Flow
from ._outbox import Batch, Copy, Outbox
from ._path import Path
from ._slices import Slice
from ._subjects import Data
from ._tasks import Signal, now, run_beside, wait_up_to
from ._term import Term
from ._window import Window
from .v1 import driftproof_pb2 as pb

# A request takes batches until it has this much. One more of the largest size keeps it within the door's 7 MiB.
_REQUEST_BYTES, _REQUEST_BATCHES = 512 << 10, 2048
_FEW_BATCHES = 64
_LEAST_LINGER, _LINGER_FOR_A_BATCH, _MOST_LINGER = 0.02, 50e-6, 0.1  # a few times what the batches cost
_IDLE = 30.0  # the door would end the stream after a minute
_STOPPED_SET_PAUSE = 0.5

_CONFIRMED_IS_GONE = "the service no longer has appends that it confirmed, so its disks have gone back"

Stream = AppendStream | FrameStream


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
        placed: Callable[[bytes], None],
    ) -> None:
        self.writable, self.window, self.path, self._turn = Signal(), Window(), path, turn
        self._watch, self._term, self._failed, self._moved = doors.watch, term, failed, moved
        self._placed = placed  # is given the storage set of each slot, as the door has them
        self._set, self._kind = storage_set, f"appends to set {storage_set}"
        self._active: set[Outbox] = set()  # those with appends pending
        self._ready: dict[Outbox, None] = {}  # those with batches to send, in turn
        self._flights: deque[tuple[list[Copy], int]] = deque()  # the batches of each request, and their cost
        self._flow = Flow()
        self._carrier: Stream | None = None
        self._sendable, self._sent = Signal(), Signal()
        self._stalled = False  # a batch was pushed back, so what follows it would be out of order
        self._resting: set[Outbox] = set()  # those that a stopped set has refused, until their pause ends
        self._pause = FIRST_PAUSE
        self._waiting_since = 0.0  # for the latest reply
        self._stored = self._refused = False  # a batch, since the last look; the latest batch that was answered

    def has_progressed(self) -> bool:
        """Say whether it has stored a batch since the last call, or one may be crossing a slow link."""
        stored, self._stored = self._stored, False
        return stored or (bool(self._active) and not self._refused and not (self._carrier and self._carrier.held))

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

    def abandon(self, outbox: Outbox) -> None:
        """Give up the answers that it waits for, if any is for this lease."""
        if outbox.flying and self._carrier:
            self._carrier.abandon()

    async def run(self, session: pb.Session, distance: Callable[[], float]) -> None:
        while True:
            while not self._ready:
                self.path.worked()  # nothing waits for it
                await self._sendable.wait()
            door, failed = await self._watch.door(), False
            try:
                with contextlib.suppress(AbandonedError):
                    await self._stream(door, session, distance)
            except NoAnswerError:
                failed = True
                self._watch.failed(door, self._kind, self._waiting_since)
                if not self._stalled:
                    self.path.failed(self._waiting_since)
            if self._flights or not self._stalled:  # the next stream may lead to another door
                self._flow = Flow()
            self._flights.clear()
            self._stalled, self._carrier = False, None
            for outbox in self._active:
                outbox.rewind()
                if outbox not in self._resting:
                    self._ready[outbox] = None
            if failed:
                await asyncio.sleep(self._flow.after_refusal(now()) or random.uniform(self._pause / 2, self._pause))
                self._pause = min(2 * self._pause, LONGEST_PAUSE)

    async def _stream(self, door: Door, session: pb.Session, distance: Callable[[], float]) -> None:
        self._waiting_since = now()
        if self.path.in_doubt:
            with self._watch.expecting(door):
                await door.probe_wide()
            self.path.worked()
        async with door.append_stream(session, self._look_again) as stream:
            self._carrier = stream
            await run_beside(self._read(door, stream), self._write(stream, distance))
        if self._stalled:
            raise NoAnswerError("the door pushes appends back")

    def _look_again(self) -> None:
        self._sendable.fire()
        if self._carrier and self._carrier.outdated:
            self._sent.fire()

    async def _write(self, stream: Stream, distance: Callable[[], float]) -> None:
        gathering_since, turn, flow, flights = 0.0, self._turn, self._flow, self._flights
        due = 0  # how many more batches may go before events gather again
        while True:
            if stream.slot_sets is not None:
                self._placed(stream.slot_sets)
            blocked = not self._ready or self._stalled or stream.outdated or len(flights) >= stream.most_requests
            if blocked or not self._term.remaining():
                await self._sendable.wait()
                continue
            if not (room := flow.room(stream.first_credit, distance(), now())):
                await (self._sendable.wait() if flights else wait_up_to(flow.rest(now()), self._sendable))
                continue
            # A batch costs more than an event. So while the program sends as fast as it can, events gather.
            gathering_since, used_up = gathering_since or now(), turn.used_up
            linger = min(max(_LINGER_FOR_A_BATCH * len(self._ready), _LEAST_LINGER), _MOST_LINGER)
            if len(self._ready) > _FEW_BATCHES and now() - gathering_since < linger:
                for _ in range(2):
                    await asyncio.sleep(0)
                if turn.used_up == used_up:
                    gathering_since -= _MOST_LINGER
                continue
            due = due or len(self._ready)
            copies, cost = self._take(min(room, _REQUEST_BYTES), min(due, _REQUEST_BATCHES))
            if (due := due - len(copies)) == 0 or not self._ready:
                gathering_since = due = 0
            if copies:
                flights.append((copies, cost))
                flow.sent(cost, now())
                self._sent.fire()
                await stream.send(copies, cost)
            if self._ready:  # timers and sockets have their turn between requests
                await asyncio.sleep(0)

    def _take(self, room: int, most: int) -> tuple[list[Copy], int]:
        """Take the batches of the next request, until they have that cost."""
        copies: list[Copy] = []
        cost = 0
        while self._ready and cost < room and len(copies) < most:
            outbox = next(iter(self._ready))
            del self._ready[outbox]
            if not outbox.sendable:
                continue
            copies.append(copy := outbox.take(self._flow.mark, room))
            cost += copy[1].cost
            if outbox.sendable:
                self._ready[outbox] = None
        return copies, cost

    async def _read(self, door: Door, stream: Stream) -> None:
        """Return when nothing is in flight, and the stream is idle, outdated or stalled."""
        while True:
            if not self._flights and not self._stalled and not stream.outdated:
                await wait_up_to(_IDLE, self._sent)
            if not self._flights:
                return
            if not self._stalled:
                self._waiting_since = now()
            with self._watch.expecting(door):
                reply = await stream.receive()
            self.path.worked()
            copies, cost = self._flights.popleft()
            if reply.batches != len(copies):
                raise NoAnswerError("a reply does not match its request")
            self._flow.answered(cost, reply.credit, now())
            for index, (outbox, batch, first) in enumerate(copies):
                if outbox in self._active:
                    self._answer(outbox, batch, first, reply.failures.get(index), reply.sets.get(index, 0))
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
