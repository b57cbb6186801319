"""A lease, and the appends made under it."""

import asyncio
import bisect
import contextlib
import itertools
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from time import monotonic
from typing import TYPE_CHECKING, Any, NamedTuple, Self, TypeVar

from ._errors import AppendError, DriftproofError, InvalidError, NotStoredError, OutcomeUnknownError, ReleasedError
from ._outbox import EVENT_COST, Outbox
from ._subjects import MAX_EVENT_BYTES, Data, check_events
from ._tasks import Signal, Unbegun, Unwithdrawn, coroutine_function, start_task
from ._unreported import Report
from ._waits import teller
from .v1 import driftproof_pb2 as pb

if TYPE_CHECKING:
    from ._pipeline import Pipeline
    from ._session import Session

MAX_CURSOR_BYTES = 128

T = TypeVar("T")
Checked = tuple[tuple[Data, ...], list[int] | None, bytes, int]  # the events, their shards, the cursor and the size


class _Mark(NamedTuple):
    """Where a call stands among the lease's appends. Later ones may be added before its caller runs again."""

    seq: int
    made: int


class Lease:
    """One grant of a shard, and the right to append to its stream. `async with` releases it."""

    shard: str
    """The shard's name. A pool's shards are named "<pool>/<index>"."""
    index: int | None
    """The shard's number in its pool, or None if it was acquired by name."""
    token: int
    """The fencing token. Give it to any other store that must refuse a stale holder."""
    cursor: bytes
    """The cursor of the last append that was stored before this grant. It is empty if there was none."""

    def __init__(self, session: "Session", grant: pb.Change) -> None:
        self.shard, self.token, self.cursor = grant.shard, grant.token, grant.cursor
        self.index = grant.pool_index if grant.pool else None
        self._session, self._outbox = session, Outbox(grant.shard_id, grant.token, grant.next, self._answered)
        self._outbox.on_stored = teller(session._settings.on_wait, grant.shard)
        self._pipeline, self._block_shards = session.pipeline_for(grant.set), grant.block_shards
        self._slot = grant.slot  # which decides its storage set
        self._cursors = int(bool(grant.cursor))  # how many the stream was given, or is about to be
        self._moved = Signal()  # an append was answered, or it takes no more
        self._refusal: DriftproofError | None = None  # why it takes no more appends
        self._loss: DriftproofError | None = None
        self._draining, self._done = asyncio.Event(), asyncio.Event()
        self._on_drain: list[Callable[[], None]] = []
        self._told_to_stop: Callable[[], bool] = bool  # its worker, which hears of that no sooner than a handler
        self._flushes: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._waiting: deque[asyncio.Future[None]] = deque()  # the calls that wait for room; the first has its turn
        self._appending: set[asyncio.Task[None]] = set()  # the appends among them, which outlive their callers
        self._adds: dict[asyncio.Future[None], Callable[[], object]] = {}  # what those and flushes add, by their turns
        self._refused_calls, self._append_refused = 0, False  # sends and appends; an append from before the release
        self._unbegun = Unbegun()
        self._release_queued, self._report = False, Report()
        self._let_go = self._revoked = False  # the program has released it; the service has ended its token

    def __repr__(self) -> str:
        return f"<Lease of {self.shard!r}, token {self.token}>"

    @property
    def next(self) -> int:
        """The number that the next event is given."""
        return self._outbox.next

    @property
    def remaining(self) -> float:
        """The seconds for which the lease is held without another renewal, or 0 if it is not held."""
        remaining = self._session.term.remaining()  # first, since the lease may end while another thread asks
        return 0.0 if self._refusal else remaining

    @property
    def held(self) -> bool:
        """Whether the lease is held at this instant. The process may pause right after, so only the token is safe.

        Any thread may read this, `remaining` and `draining`.
        """
        return self.remaining > 0

    @property
    def draining(self) -> bool:
        """Whether it is time to take no new work: after a recall, a stop, a release or a loss."""
        return self._draining.is_set() or self._told_to_stop()

    async def wait_draining(self) -> None:
        await self._draining.wait()

    @contextlib.asynccontextmanager
    async def until_draining(self) -> AsyncIterator[None]:
        """Leave the block, at whatever it awaits, once the lease is draining."""
        scope = asyncio.timeout(0 if self.draining else None)

        def interrupt() -> None:
            scope.reschedule(0)

        self._on_drain.append(interrupt)
        try:
            async with scope:
                yield
        except TimeoutError:
            if not scope.expired():
                raise
        finally:
            self._on_drain.remove(interrupt)

    async def send(self, *events: Data, cursor: bytes = b"") -> int:
        """Number the events as one atomic append, and return the first number. `flush` gives the outcome.

        Appends are stored in the order of their calls, and if one is not stored, no later one is. It waits only
        while the lease is suspended or 4 MiB are unanswered. If it raises or is cancelled, nothing was sent.
        With no events, it saves the cursor alone. An event is bytes, or a Message if it has a subject.
        """
        if (
            monotonic() < self._session.burst_end  # so the session was held a moment ago, and sending asks again
            and len(events) == 1
            and type(event := events[0]) is bytes
            and len(event) <= MAX_EVENT_BYTES
            and type(cursor) is bytes
            and (0 < len(cursor) <= MAX_CURSOR_BYTES if self._cursors else not cursor)
            and not (self._waiting or self._refusal)
            and self._pipeline.window.has_room(self._outbox)
        ):  # the usual call in a burst, at half the cost
            self._cursors += bool(cursor)
            return self._pipeline.add(self._outbox, events, None, cursor, len(event) + EVENT_COST)
        size = self._check(events, cursor)
        if not self._may_add():
            await self._wait_to_send(cursor)
        return self._add(events, None, cursor, size)

    @property
    def _calls(self) -> int:
        """How many appends it has taken, with the calls that wait."""
        return self._outbox.made + len(self._waiting)

    def _may_add(self) -> bool:
        session = self._session
        if monotonic() < session.burst_end:  # as in `send`
            return not self._waiting and self._pipeline.window.has_room(self._outbox)
        if self._waiting or not self._pipeline.has_room(self._outbox) or session.slice.is_over():
            return False
        session.burst_end = session.slice.end
        return True

    def _line_up(self) -> asyncio.Future[None]:
        turn = asyncio.get_running_loop().create_future()
        if not self._waiting:
            turn.set_result(None)
        self._waiting.append(turn)
        return turn

    def _leave_line(self, turn: asyncio.Future[None]) -> None:
        self._adds.pop(turn, None)
        self._waiting.remove(turn)
        if self._waiting and not self._waiting[0].done():
            self._waiting[0].set_result(None)

    async def _wait_to_send(self, cursor: bytes) -> None:
        try:
            await self._wait_for_room(self._line_up(), self._session.slice.give_way_if_over)
        except asyncio.CancelledError:
            self._cursors -= bool(cursor)
            raise

    async def _wait_for_room(self, turn: asyncio.Future[None], give_way: Callable[[], Awaitable[None]]) -> None:
        try:
            await turn
            await give_way()
            while not self._refusal and not self._pipeline.has_room(self._outbox):
                await (
                    self._moved if self._pipeline.window.holds_back(self._outbox) else self._pipeline.writable
                ).wait()
                await give_way()
        finally:
            self._leave_line(turn)

    def _append(self, batch: Callable[[], Checked], result: Callable[[int], T]) -> Coroutine[Any, Any, T]:
        """Add a batch and flush. The batch is sent even if the caller is cancelled, or else `flush` raises."""

        async def append() -> T:
            return result(await self._begin_append(*batch())())

        def begin_unheard() -> None:
            reported = self._report.made
            try:
                self._begin_append(*batch())
            except AppendError as refusal:
                if not reported:
                    self._report = Report()
                    self._session._settings.unreported.note(self._report, refusal)
                if not self._refusal:  # its caller takes it for sent, so no later append may be stored
                    self._start_release()
                raise

        return self._unbegun.call(append, begin_unheard)

    def _begin_append(
        self, events: tuple[Data, ...], shards: list[int] | None, cursor: bytes, size: int
    ) -> Callable[[], Awaitable[int]]:
        """Add a batch, or put it in line. Return a function that waits for its outcome."""
        if self._let_go:  # before any wait, since no flush will report it
            raise self._not_taken(0)
        mark: _Mark | None = None

        def add() -> _Mark:
            nonlocal mark
            if mark is None:
                self._append_refused |= bool(self._refusal)
                mark = _Mark(self._add(events, shards, cursor, size), self._outbox.made)
            return mark

        async def add_in_turn(turn: asyncio.Future[None]) -> None:
            await self._wait_for_room(turn, lambda: asyncio.sleep(0))
            with contextlib.suppress(AppendError):  # the caller may have left, and `flush` reports it
                add()

        async def outcome() -> int:
            if adding:
                await asyncio.shield(adding)
            if mark is None:
                raise self._not_taken(0)
            await self._await_outcome(mark.made, mark.made)
            return mark.seq

        adding = None
        if not self._waiting and self._pipeline.has_room(self._outbox):  # it gives way once it has its outcome
            add()
        else:
            turn = self._line_up()
            self._adds[turn] = add
            adding = start_task(add_in_turn(turn))
            self._appending.add(adding)
            adding.add_done_callback(self._appending.discard)
        return outcome

    def _add(self, events: tuple[Data, ...], shards: list[int] | None, cursor: bytes, size: int) -> int:
        if self._refusal:
            self._refused_calls += 1
            raise self._not_taken(0)
        return self._pipeline.add(self._outbox, events, shards, cursor, size)

    def _not_taken(self, seq: int) -> AppendError:
        assert self._refusal
        if self._refusal is self._loss:
            self._told()
        return NotStoredError(self.shard, self.token, seq, self._refusal)

    def _check(self, events: tuple[Data, ...], cursor: bytes) -> int:
        """Take note of a call, which only the lease's end can refuse from now on. Return its size in the window."""
        try:
            size, messages = check_events(events, self._session._doors.version)
        except InvalidError as reason:
            raise self._invalid(str(reason)) from None
        if messages:
            self._outbox.has_messages = True
        if not events and not cursor:
            raise self._invalid("an append needs an event or a cursor")
        if not isinstance(cursor, bytes):
            raise self._invalid(f"a cursor must be bytes, not {type(cursor).__name__}")
        if len(cursor) > MAX_CURSOR_BYTES:
            raise self._invalid(f"a cursor is at most {MAX_CURSOR_BYTES} bytes, and this one has {len(cursor)}")
        if cursor:
            self._cursors += 1
        elif self._cursors and not self._refusal:
            raise self._invalid("the stream has a cursor, so every append must carry one")
        return size + EVENT_COST * (len(events) or 1)

    def _invalid(self, message: str) -> AppendError:
        return NotStoredError(self.shard, self.token, 0, InvalidError(message))

    @coroutine_function
    def append(self, *events: Data, cursor: bytes = b"") -> Coroutine[Any, Any, int]:
        """Send the events, and return the first one's number once they are durable.

        It waits out failovers and suspensions. Cancelling it does not withdraw the append: `flush` tells its outcome.
        """
        return self._append(lambda: (events, None, cursor, self._check(events, cursor)), int)

    async def flush(self) -> int:
        """Wait for every append made so far. Return the next number, or raise AppendError unless all are stored.

        That includes the calls of `append` and `send` that still wait for room.
        """
        return (await self._flush()).seq

    async def _flush(self) -> _Mark:
        mark = await self._unbegun.cover(self._flush_begun)
        if self._unbegun.refusal:
            self._told()
            raise self._unbegun.refusal
        return mark

    async def _flush_begun(self) -> _Mark:
        refused_before, released = self._refused_calls, self._let_go
        marks: list[_Mark] = []

        def mark() -> None:
            marks.append(_Mark(self._outbox.next, self._outbox.made))

        if self._waiting:
            turn = self._line_up()
            self._adds[turn] = mark
            try:
                await turn
            finally:
                self._leave_line(turn)
        mark()
        # Calls are refused in their order, so these were earlier ones. A send that a release refuses does not fail it.
        refused = self._append_refused or (self._refused_calls > refused_before and not released)
        await self._await_outcome(1, marks[0].made)
        if refused:
            raise self._not_taken(marks[0].seq)
        return marks[0]

    async def _await_outcome(self, first: int, last: int) -> None:
        """Raise unless these of the lease's appends, which count from 1, are stored."""
        outbox = self._outbox
        if outbox.pending and outbox.confirmed < last:
            answered = asyncio.get_running_loop().create_future()
            if self._flushes and self._flushes[-1][0] > last:
                bisect.insort(self._flushes, (last, answered), key=lambda flush: flush[0])
            else:
                self._flushes.append((last, answered))
            await answered
        await self._session.slice.give_way_if_over()
        if outbox.confirmed < last:
            self._told()
            raise self._failure(first)

    def _failure(self, first: int) -> AppendError:
        assert self._loss
        outbox = self._outbox
        failure = OutcomeUnknownError if max(first, outbox.confirmed + 1) <= outbox.doubted else NotStoredError
        return failure(self.shard, self.token, outbox.stored, self._loss)

    def _told(self) -> None:
        self._session._settings.unreported.told(self._report)

    @coroutine_function
    def release(self) -> Coroutine[Any, Any, None]:
        """Stop holding, flush, and wait until the service has the shard back. Cancelling it does not stop that.

        It raises AppendError if an append failed, and otherwise LostError if the lease was lost first.
        """
        return Unwithdrawn(self._release(), self._start_release)

    async def _release(self) -> None:
        self._start_release()
        await self.flush()
        await self._done.wait()
        if self._loss:
            raise self._loss

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is None:
            await self.release()
        else:
            self._start_release()

    def _move(self, pipeline: "Pipeline") -> None:
        """Go on in the pipeline of another storage set."""
        left, self._pipeline = self._pipeline, pipeline
        left.remove(self._outbox)
        left.writable.fire()
        pipeline.adopt(self._outbox)

    def _drain(self) -> None:
        if not self._draining.is_set():
            self._draining.set()
            for interrupt in self._on_drain:
                interrupt()

    def _refuse(self, reason: DriftproofError) -> None:
        self._refusal = self._refusal or reason
        self._drain()
        if self._waiting:
            self._moved.fire()
            self._pipeline.writable.fire()

    def _note_revoked(self) -> None:
        self._revoked = True
        self._give_back_if_revoked()

    def _give_back_if_revoked(self) -> None:
        """The service keeps a revoked shard from others until it is released, or its lease would have expired."""
        if self._revoked and self._let_go and not self._release_queued:
            self._release_queued = True
            self._session.give_back(self)

    def _start_release(self) -> None:
        self._let_go = True
        self._give_back_if_revoked()
        if not self._refusal:
            # The appends that wait for room go now, up to the first `send`, which is refused.
            for turn in itertools.takewhile(self._adds.__contains__, self._waiting):
                self._adds[turn]()
            self._refuse(ReleasedError("the lease is released"))
            self._answered()

    def _end(self, loss: DriftproofError | None) -> None:
        self._loss = loss
        self._refuse(loss or ReleasedError("the lease is released"))
        self._done.set()

    def _answered(self) -> None:
        outbox = self._outbox
        if self._waiting:
            self._moved.fire()
        while self._flushes and (self._flushes[0][0] <= outbox.confirmed or not outbox.pending):
            if not (answered := self._flushes.popleft()[1]).done():
                answered.set_result(None)
        if self._loss and not outbox.pending and outbox.confirmed < outbox.made:
            self._session._settings.unreported.note(self._report, self._failure(1))
        if self._refusal and not (outbox.pending or self._release_queued or self._done.is_set()):
            self._release_queued = True
            self._session.give_back(self)
