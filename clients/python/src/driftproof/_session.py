"""A session, which leases hang on. It follows the rules for a client in docs/reference/http-api.md."""

import asyncio
import contextlib
import itertools
import math
import random
import secrets
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass, field
from time import monotonic
from typing import Any, Literal

from google.protobuf.message import Message

from ._door import Door
from ._doors import FIRST_PAUSE, LONGEST_PAUSE, POLL_MS, Doors
from ._errors import (
    BusyError,
    ClosedError,
    ConflictError,
    DriftproofError,
    LostError,
    NoAnswerError,
    SessionEndedError,
    UnavailableError,
    exception_for,
)
from ._identity import Identity
from ._lease import Lease
from ._outbox import Outbox
from ._path import ADVICE, Path
from ._pipeline import ConfirmedIsGoneError, Pipeline
from ._recalls import Recalls
from ._settling import MAX_SHARDS_PER_CALL, Settling
from ._slices import loops_slice
from ._tasks import Tasks, log, now, start_task, wait_up_to
from ._term import Term
from ._unreported import Unreported
from ._waits import Wait
from .v1 import driftproof_pb2 as pb

_REVOKED = "the service has ended the lease's token"
_LONGEST_STALL = 10.0  # a shutdown waits so long for progress, in whole lease times
_FARTHEST_TRIP = 0.4  # one that takes longer is slow for load, and not for distance

Kind = Literal["acquire", "try", "release", "join", "leave"]
Takes = Literal["shards", "blocks", "shares"]


@dataclass(frozen=True)
class SessionSettings:
    lease: float
    worker: str
    clock: Callable[[], float]
    identity: Identity = field(default_factory=lambda: Identity(None))
    unreported: Unreported = field(default_factory=Unreported)
    on_wait: Callable[[Wait], object] | None = None


@dataclass(eq=False)
class _Claim:
    """The session's interest in a named shard, from the acquire until the lease or the wait has ended."""

    shard: str
    outcome: asyncio.Future[Lease | DriftproofError]
    gone: asyncio.Event = field(default_factory=asyncio.Event)
    lease: Lease | None = None
    placed: Callable[[], None] | None = None  # is called once it stands in the service's queue


@dataclass
class _Command:
    kind: Kind
    pool: str = ""
    claims: list[_Claim] = field(default_factory=list)  # to acquire, or in a release, to withdraw
    leases: list[Lease] = field(default_factory=list)
    sent: bool = False
    refusal: DriftproofError | None = None
    done: asyncio.Event = field(default_factory=asyncio.Event)


class Session:
    def __init__(
        self, doors: Doors, settings: SessionSettings, dealt: Callable[[Lease], None] | None = None, spare: bool = False
    ) -> None:
        self.term = Term(settings.clock)
        self.slice = loops_slice()
        self.burst_end = 0.0  # until then, a sender need not ask again whether it is held, or whether its time is up
        self.leases: dict[tuple[int, int], Lease] = {}
        self.ended = asyncio.Event()
        self.on_retired: Callable[[DriftproofError], None] = lambda _: None  # its pool has been
        self.error: DriftproofError | None = None  # why it ended
        self._doors, self._settings, self._dealt = doors, settings, dealt
        self._id = pb.Session()
        self._pipelines: dict[int, Pipeline] = {}
        self._slot_sets = b""
        self._recalls = Recalls(settings.lease)
        self._have = self._heard = 0
        self._quickest = math.inf  # the round trip of a renewal
        self._began = self.term.sending().at
        self._called = False  # the roll, since the latest renewal was sent
        self._claims: dict[str, _Claim] = {}
        self._may_acquire = True
        self._commands: deque[_Command] = deque()
        self._queued = asyncio.Event()
        self._settling, self._tasks = Settling(doors), Tasks()
        self._closing = False
        self._takes: Takes = "shards"
        self._claimed = False  # since the last look at whether it is idle
        self._start(self._open())
        if spare:
            self._start(self._close_when_idle())

    @property
    def is_open(self) -> bool:
        return not self.error and not self._closing

    def claims(self, shard: str) -> bool:
        """Say whether it holds the shard, waits for it or is still releasing it."""
        claim = self._claims.get(shard)
        return claim is not None and (claim.lease is not None or not claim.outcome.cancelled())

    async def _close_when_idle(self) -> None:
        """After two lease times with no claim, any lease that was revoked has expired."""
        while True:
            self._claimed = bool(self._claims)
            await asyncio.sleep(2 * self._settings.lease)
            if not self._claimed:
                await self.close()

    @property
    def finished(self) -> bool:
        """Whether it has ended, and each of its appends has an outcome."""
        return self.error is not None and not self._settling.pending

    def has_progressed(self) -> bool:
        return sum(pipeline.has_progressed() for pipeline in self._pipelines.values()) > 0

    def _start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run a part of the session. If that fails, the session ends."""

        def check(task: asyncio.Task[None]) -> None:
            if task.cancelled():  # by the program, unless the session has ended
                self._end(DriftproofError("the session failed, since one of its tasks was cancelled"))
            elif error := task.exception():
                self._fail(error)

        task = self._tasks.start(work)
        task.add_done_callback(check)
        return task

    def _fail(self, error: BaseException) -> None:
        if not isinstance(error, DriftproofError):
            log.error("the session failed", exc_info=error)
            error = DriftproofError(f"the session failed: {error!r}")
        self._end(error)

    async def _open(self) -> None:
        await self._doors.await_wide_path()
        settings, sent = self._settings, self.term.sending()
        request = pb.OpenSessionRequest(
            secret=secrets.randbits(64) | 1, lease_ms=round(settings.lease * 1000), worker=settings.worker
        )
        update = await self._doors.call("OpenSession", request, pb.SessionUpdate)
        self._id, self._settling.epoch = update.session, update.epoch
        settings.identity.note(self._id, 0)
        await self._catch_up(update)
        self.term.confirm(sent, update.hold_ms / 1000)
        for part in self._keep_renewing(), self._watch(), self._send_commands():
            self._start(part)

    def pipeline_for(self, storage_set: int) -> Pipeline:
        if not (pipeline := self._pipelines.get(storage_set)):
            path = Path(self._settings.lease)
            pipeline = Pipeline(
                self._doors, self.term, self.slice, path, storage_set, self._append_failed, self._moved, self._place
            )
            self._pipelines[storage_set] = pipeline
            self._start(pipeline.run(self._id, self._distance))
        return pipeline

    def _moved(self, outbox: Outbox, storage_set: int) -> None:
        self.leases[outbox.shard_id, outbox.token]._move(self.pipeline_for(storage_set))

    def _place(self, slot_sets: bytes) -> None:
        """Move each lease to the set that now has its slot. Its old one may have stopped, and never answer."""
        if slot_sets != self._slot_sets:
            self._slot_sets = slot_sets
            for lease in self.leases.values():
                to = self.pipeline_for(slot_sets[lease._slot] if lease._slot < len(slot_sets) else 0)
                if to is not lease._pipeline:
                    lease._pipeline.abandon(lease._outbox)
                    lease._move(to)

    def _distance(self) -> float:
        """Return the time of the quickest renewal, as far as distance can explain it."""
        return min(self._quickest, _FARTHEST_TRIP)

    def _period(self) -> float:
        """A far client has used up much of a short lease by the time that an answer comes, so it renews sooner."""
        lease, distance = self._settings.lease, self._distance() if self._heard else 0
        return max(lease / 3 - distance / 2, lease / 6)

    async def _keep_renewing(self) -> None:
        """Renew once in each period, however late the answers are. Only a failure or a move brings one forward.

        Each try has a new number, so that its confirmation counts from its own sending.
        """
        loop, pause = asyncio.get_running_loop(), FIRST_PAUSE
        for number in itertools.count(1):
            door, period = await self._doors.watch.door(), self._period()
            due, self._called = loop.time() + period, False
            attempt, moved = self._start(self._renew(door, number)), start_task(door.left.wait())
            try:
                await asyncio.wait([attempt, moved], timeout=period, return_when=asyncio.FIRST_COMPLETED)
            finally:
                moved.cancel()
            if not attempt.done():
                continue
            if self._heard >= number and (remaining := self.term.remaining()):
                pause = FIRST_PAUSE
                if not self._called:
                    await wait_up_to(min(due - loop.time(), remaining / 2), self.term.renew_now)
            else:
                await asyncio.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, LONGEST_PAUSE, period / 2)

    async def _renew(self, door: Door, number: int) -> None:
        """A renewal outlasts a move to another door, since a service that is slow would never answer it otherwise."""
        lease, watch, began = self._settings.lease, self._doors.watch, now()
        self._settings.identity.note(self._id, number)
        request = pb.RenewRequest(
            session=self._id, number=number, heard=self._heard, have=self._have, flushing=self._recalls.flushing()
        )

        def complain() -> None:
            if self._heard < number:
                watch.stuck(door, "Renew")

        sent, timer = self.term.sending(), asyncio.get_running_loop().call_later(lease / 4 + watch.patience, complain)
        request.clock_ms = max(round((sent.at - self._began) * 1000), 0)
        self.slice.renewals.append(since := monotonic())
        try:
            update = pb.SessionUpdate.FromString(await self._doors.ask(door, "Renew", request, outlast=lease))
        except NoAnswerError:
            return
        finally:
            self.slice.renewals.remove(since)
            timer.cancel()
        self._heard, self._quickest = max(self._heard, number), min(self._quickest, now() - began)
        with contextlib.suppress(TimeoutError):  # a later renewal takes over
            async with asyncio.timeout(lease):
                await self._catch_up(update)  # one of the changes may revoke a lease
            self.term.confirm(sent, min(update.hold_ms / 1000, lease))
            for pipeline in self._pipelines.values():
                pipeline.resume()
                if pipeline.path.renewed():
                    self._doors.narrow = True
                    raise SessionEndedError(f"the session was given up, since {ADVICE}")

    async def _watch(self) -> None:
        """Keep asking for changes, except while the door would send notice of any."""
        while True:
            frames = (await self._doors.watch.door()).frames
            if frames.will_tell(self._id.secret, self._have):
                await frames.news.wait()
            else:
                await self._catch_up(await self._changes(POLL_MS))

    async def _changes(self, wait_ms: int) -> pb.SessionUpdate:
        request = pb.ChangesRequest(session=self._id, have=self._have, wait_ms=wait_ms)
        return await self._doors.call("Changes", request, pb.SessionUpdate, wait_ms)

    async def _catch_up(self, update: pb.SessionUpdate) -> None:
        """Apply every change up to the update's version."""
        version = update.version
        while True:
            had = self._have
            for change in update.changes:
                if change.version == self._have + 1:
                    self._have += 1
                    self._apply(change)
            if self._have >= version:
                return
            if self._have == had:  # that server is behind
                await asyncio.sleep(0.02)
            update = await self._changes(0)

    def _apply(self, change: pb.Change) -> None:
        lease = self.leases.get((change.shard_id, change.token))
        match change.kind:
            case pb.Change.KIND_GRANTED if not lease:
                self._grant(change)
            case pb.Change.KIND_RECALLED if lease:
                lease._drain()
                if change.extendable:
                    self._recalls.add(lease)
            case pb.Change.KIND_REVOKED if lease:
                self._finish(lease, None if lease._release_queued else LostError(_REVOKED))
                lease._note_revoked()
            case pb.Change.KIND_ROLL_CALL:
                self._called = True
                self.term.renew_now.fire()
            case pb.Change.KIND_RETIRED:
                self.on_retired(exception_for(change.error))
            case pb.Change.KIND_BUSY:
                self._deny(change.shard, BusyError(f"the shard {change.shard!r} is held"))
            case pb.Change.KIND_REFUSED if change.shard:
                self._deny(change.shard, exception_for(change.error))
            case pb.Change.KIND_REFUSED if self._commands:
                self._commands[0].refusal = exception_for(change.error)

    def _grant(self, change: pb.Change) -> None:
        lease = self.leases[change.shard_id, change.token] = Lease(self, change)
        if claim := self._claims.get(change.shard):
            claim.lease = lease
        if self._closing:
            lease._start_release()
        elif claim and not claim.outcome.done():
            claim.outcome.set_result(lease)
        elif change.pool and self._dealt:
            lease._told()  # if it is lost, the pool's next holder goes on from the cursor
            self._dealt(lease)
        else:
            lease._start_release()

    def _deny(self, shard: str, error: DriftproofError) -> None:
        if (claim := self._claims.get(shard)) and not claim.lease:
            self._vacate(claim, error)

    def _vacate(self, claim: _Claim, error: DriftproofError | None = None) -> None:
        if error and not claim.outcome.done():
            claim.outcome.set_result(error)
        if self._claims.get(claim.shard) is claim:
            del self._claims[claim.shard]
        claim.gone.set()

    def _finish(self, lease: Lease, loss: DriftproofError | None) -> None:
        outbox = lease._outbox
        if self.leases.pop((outbox.shard_id, outbox.token), None) is None:
            return
        lease._end(loss)
        if (claim := self._claims.get(lease.shard)) and claim.lease is lease:
            self._vacate(claim)
        self._recalls.discard(lease)
        lease._pipeline.remove(outbox)
        if isinstance(loss, ConflictError):  # the numbers below the token's end may hold other bytes
            outbox.give_up(settled=False)
        elif outbox.pending:
            self._settling.add(outbox)

    def _append_failed(self, outbox: Outbox, error: DriftproofError) -> None:
        lease = self.leases[outbox.shard_id, outbox.token]
        fenced = isinstance(error, LostError) and not isinstance(error, ConfirmedIsGoneError)
        self._finish(lease, LostError(_REVOKED) if fenced else error)
        self.give_back(lease)  # settling waits for the token's end

    def _command(self, kind: Kind, pool: str = "") -> _Command:
        """Return a command that has room. What gathers while one is on its way goes together in the next."""
        last = self._commands[-1] if self._commands else None
        if (
            not last
            or (last.kind, last.pool, last.sent) != (kind, pool, False)
            or len(last.claims) + len(last.leases) >= MAX_SHARDS_PER_CALL
        ):
            self._commands.append(last := _Command(kind, pool))
        self._queued.set()
        return last

    def give_back(self, lease: Lease) -> None:
        self._command("release").leases.append(lease)

    async def _send_commands(self) -> None:
        for counter in itertools.count(1):
            while not self._commands:
                self._queued.clear()
                await self._queued.wait()
            command = self._commands[0]
            command.sent = True
            await self._catch_up(await self._doors.call(*self._request(command, counter), pb.SessionUpdate))
            self._commands.popleft()
            for lease in command.leases:
                self._finish(lease, None)
            for claim in command.claims:
                if not claim.lease and (command.kind == "release" or command.refusal):
                    self._vacate(claim, command.refusal)
                elif claim.placed:
                    claim.placed()
            command.done.set()

    def _request(self, command: _Command, counter: int) -> tuple[str, Message]:
        common: dict[str, Any] = {"session": self._id, "counter": counter, "have": self._have}
        shards = [claim.shard for claim in command.claims]
        match command.kind:
            case "acquire" | "try":
                return "Acquire", pb.AcquireRequest(**common, shards=shards, wait=command.kind == "acquire")
            case "release":
                refs = [pb.LeaseRef(shard_id=lease._outbox.shard_id, token=lease.token) for lease in command.leases]
                return "Release", pb.ReleaseRequest(**common, leases=refs, withdraw=shards)
            case "join" | "leave":
                common |= {"blocks": self._takes == "blocks", "consumer": self._takes == "shares"}
                return "JoinPool", pb.JoinPoolRequest(**common, pool=command.pool, leave=command.kind == "leave")

    async def acquire(self, shard: str, wait: bool, placed: Callable[[], None] | None = None) -> Lease:
        while earlier := self._claims.get(shard):
            if not wait and self.claims(shard) and not (earlier.lease and earlier.lease._refusal):
                raise BusyError(f"the shard {shard!r} is held or awaited by this client")
            await earlier.gone.wait()
        if self.error or self._closing or not self._may_acquire:
            raise self.error or ClosedError("the client is closed")
        claim = self._claims[shard] = _Claim(shard, asyncio.get_running_loop().create_future(), placed=placed)
        self._claimed = True
        self._command("acquire" if wait else "try").claims.append(claim)
        try:
            outcome = await claim.outcome
        except asyncio.CancelledError:
            if claim.lease:
                claim.lease._start_release()
            elif self._claims.get(shard) is claim:
                self._command("release").claims.append(claim)
            raise
        if isinstance(outcome, DriftproofError):
            raise outcome
        return outcome

    def join(self, pool: str, takes: Takes) -> None:
        """Ask the pool to deal to the session. A refusal ends the session."""
        self._takes = takes
        command = self._command("join", pool)

        async def check() -> None:
            await command.done.wait()
            if command.refusal:
                raise command.refusal

        self._start(check())

    def leave(self, pool: str) -> None:
        self._command("leave", pool)

    async def close(self) -> None:
        """Release every lease, end the session, and wait until each append has an outcome."""
        if not self.error and not self._closing:
            self._closing = True
            self._start(self._close())
        await self.ended.wait()
        await self._settling.tasks.wait()

    def stop_acquiring(self) -> None:
        """End every acquire that waits, and refuse later ones."""
        self._may_acquire = False
        for claim in list(self._claims.values()):
            self._deny(claim.shard, ClosedError("the client is closed"))

    async def _close(self) -> None:
        self.stop_acquiring()
        leases = list(self.leases.values())
        for lease in leases:
            lease._start_release()
        for lease in leases:
            with contextlib.suppress(DriftproofError):  # closing the client reports it
                await lease.flush()
        if self._id.opened:  # or else, if the open arrives, that session holds nothing and runs out
            await self._doors.call("CloseSession", pb.CloseSessionRequest(session=self._id), pb.Done)
        self._end(ClosedError("the client is closed"))

    def abort(self, error: DriftproofError) -> None:
        """End the session and its appends without the service's word."""
        self._end(error)
        self._settling.give_up()

    def _end(self, error: DriftproofError) -> None:
        if self.error:
            return
        self.error = error
        self._tasks.cancel()
        freed = isinstance(error, ClosedError | SessionEndedError)  # by the service, which completes any release
        try:
            for lease in list(self.leases.values()):
                self._finish(lease, None if freed and lease._release_queued else error)
            for claim in list(self._claims.values()):
                self._vacate(claim, error)
            self._settings.identity.forget(self._id)
        finally:
            self.ended.set()


@contextlib.contextmanager
def giving_up_if_stalled(sessions: list[Session], lease: float) -> Iterator[None]:
    """Appends wait out any outage, so this bounds a shutdown. It raises UnavailableError if it had to step in."""
    failure: UnavailableError | None = None

    def give_up(cause: str) -> None:
        nonlocal failure
        for session in sessions:
            if not session.finished:
                failure = failure or UnavailableError(
                    f"{cause}, so the shards are free only once their lease has run out"
                )
                session.abort(failure)

    async def watch() -> None:
        stalled_for = 0.0
        while True:
            was_live, was_open = any(not s.error for s in sessions), any(s.is_open for s in sessions)
            extensions = sum(s.term.extensions for s in sessions)
            await asyncio.sleep(lease)
            stalled_for = 0 if sum(s.has_progressed() for s in sessions) or was_open else stalled_for + lease
            if was_live and all(s.error for s in sessions):
                continue  # the cluster said so within this lease, and may yet answer the appends
            extended = sum(s.term.extensions for s in sessions) != extensions
            if not extended and not any(not s.error and s.term.remaining() for s in sessions):
                give_up("the cluster is out of reach")
            elif stalled_for >= _LONGEST_STALL:
                give_up("the cluster has stopped storing the appends")

    watcher = start_task(watch())
    try:
        yield
    finally:
        watcher.cancel()
    if failure:
        raise failure
