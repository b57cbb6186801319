"""A pool member that follows the rules in docs/http-api.md, whose numbers the comments give."""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Awaitable, Callable

from google.protobuf.message import Message

from doors import Doors, RefusedError
from driftproof.v1 import driftproof_pb2 as pb

POLL_MS = 10_000


def now() -> float:
    """Read a clock that never steps and, on Linux, counts suspension (rule 2)."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class LostError(Exception):
    """The lease has ended, and the append was not stored."""


class Lease:
    """One grant of a shard. Only one task may append to it."""

    def __init__(self, session: "Session", grant: pb.Change) -> None:
        self.shard, self.token, self.cursor = grant.shard, grant.token, grant.cursor
        self.ref = pb.LeaseRef(shard_id=grant.shard_id, token=grant.token)
        self.draining = False  # finish the batch in hand, and return
        self.ended = False
        self._session, self._next = session, grant.next

    def held(self) -> bool:
        return not self.ended and now() < self._session.deadline

    async def append(self, cursor: bytes, *events: bytes) -> int:
        """Store a batch and return its first number, or raise LostError. Do not cancel it."""
        while not self.held():  # suspended, which is not lost (rule 5)
            if self.ended:
                raise LostError
            await asyncio.sleep(0.05)
        seq, ref, doors = self._next, self.ref, self._session.doors
        batch = pb.AppendRequest(
            session=self._session.id, shard_id=ref.shard_id, token=ref.token, seq=seq, events=events, cursor=cursor
        )
        try:
            await doors.call("Append", batch, pb.AppendResponse)  # rule 7
        except RefusedError as refusal:
            if refusal.code == "FENCED":
                self.ended = True
                if seq >= await self._settle():
                    raise LostError from None
            elif refusal.code != "TRIMMED":  # which says that an earlier copy was stored
                raise
        self._next += len(events)
        return seq

    async def _settle(self) -> int:
        """Learn where this token's numbers end: an earlier copy may have been stored (rule 8)."""
        while True:
            reply = await self._session.doors.call("Settle", pb.SettleRequest(leases=[self.ref]), pb.SettleResponse)
            if reply.settlements[0].ended:
                return reply.settlements[0].end
            await asyncio.sleep(0.05)


class Session:
    """Runs a handler for each shard that a pool deals. It is used once."""

    def __init__(self, doors: Doors, handler: Callable[[Lease], Awaitable[None]]) -> None:
        self.doors, self.id, self.deadline = doors, pb.Session(), 0.0
        self._handler = handler
        self._have = self._counter = 0
        self._turn = asyncio.Lock()  # one counted request at a time (rule 6)
        self._leases: dict[tuple[int, int], Lease] = {}
        self._tasks = asyncio.TaskGroup()
        self._closing = False

    async def work(self, pool: str, worker: str, lease_ms: int, stop: asyncio.Event) -> None:
        """Return when the session has ended: after `stop`, or because it ran out."""
        request = pb.OpenSessionRequest(secret=secrets.randbits(64) | 1, lease_ms=lease_ms, worker=worker)
        sent = now()
        update = await self.doors.call("OpenSession", request, pb.SessionUpdate)
        self.id, self.deadline = update.session, sent + update.hold_ms / 1000
        async with self._tasks:
            loops = (self._renew(lease_ms / 3000), self._watch(pool), self._close_on(stop))
            helpers = [self._tasks.create_task(loop) for loop in loops]
            await asyncio.wait(helpers, return_when=asyncio.FIRST_COMPLETED)  # each lasts as long as the session
            self._closing = True
            for lease in self._leases.values():
                lease.ended = lease.draining = True
            for task in helpers:
                task.cancel()

    async def _call(self, name: str, request: Message, wait: float = 0) -> pb.SessionUpdate | None:
        """Send a request and apply every change up to its reply's version (rule 3). None: the session has ended."""
        try:
            update = await self.doors.call(name, request, pb.SessionUpdate, wait)
            self._apply(update)
            while self._have < update.version:
                rest = pb.ChangesRequest(session=self.id, have=self._have)
                self._apply(await self.doors.call("Changes", rest, pb.SessionUpdate))
        except RefusedError as refusal:
            if refusal.code != "SESSION_ENDED":
                raise
            return None
        return update

    async def _renew(self, period: float) -> None:
        for number in itertools.count(1):
            sent = now()  # before the first copy is sent (rule 2)
            request = pb.RenewRequest(session=self.id, number=number, heard=number - 1, have=self._have)  # rule 4
            if (update := await self._call("Renew", request)) is None:
                return
            self.deadline = max(self.deadline, sent + update.hold_ms / 1000)
            await asyncio.sleep(sent + period - now())

    async def _watch(self, pool: str) -> None:
        await self._counted("JoinPool", pb.JoinPoolRequest(pool=pool))
        while await self._call(
            "Changes", pb.ChangesRequest(session=self.id, have=self._have, wait_ms=POLL_MS), POLL_MS / 1000
        ):
            pass

    async def _counted(self, name: str, request: pb.JoinPoolRequest | pb.ReleaseRequest) -> None:
        async with self._turn:
            self._counter += 1
            request.session.CopyFrom(self.id)
            request.counter, request.have = self._counter, self._have
            await self._call(name, request)

    def _apply(self, update: pb.SessionUpdate) -> None:
        for change in update.changes:
            if change.version != self._have + 1:
                continue
            self._have += 1
            key = (change.shard_id, change.token)
            if change.kind == pb.Change.KIND_REFUSED:
                raise RefusedError(pb.Code.Name(change.error.code).removeprefix("CODE_"), change.error.message)
            if change.kind == pb.Change.KIND_GRANTED and not self._closing:
                self._leases[key] = Lease(self, change)
                self._tasks.create_task(self._hold(key))
            elif lease := self._leases.get(key):
                lease.draining = True
                lease.ended |= change.kind == pb.Change.KIND_REVOKED

    async def _hold(self, key: tuple[int, int]) -> None:
        lease = self._leases[key]
        with contextlib.suppress(LostError):
            await self._handler(lease)
        lease.ended = True  # before the release is sent (rule 9)
        del self._leases[key]
        if not self._closing:
            await self._counted("Release", pb.ReleaseRequest(leases=[lease.ref]))

    async def _close_on(self, stop: asyncio.Event) -> None:
        await stop.wait()
        self._closing = True
        for lease in self._leases.values():
            lease.draining = True
        while self._leases:
            await asyncio.sleep(0.05)
        await self.doors.call("CloseSession", pb.CloseSessionRequest(session=self.id), pb.Done)
