"""The client."""

import asyncio
import os
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from datetime import datetime
from typing import Any, Self

from . import _reads
from ._dealt import Block, Share
from ._doors import Doors
from ._errors import ClosedError, InvalidError
from ._forks import claim_grpc
from ._given import refuse_keys, trim, variables
from ._identity import Identity
from ._lease import Lease
from ._named import Named
from ._producer import Producer, Producers
from ._reads import FeedPage, MarkedEvent, ShardInfo
from ._session import SessionSettings, Takes, giving_up_if_stalled
from ._settings import Access, boot_clock, check_name
from ._subjects import check_subject
from ._tasks import Unwithdrawn, coroutine_function, start_task
from ._waits import Wait
from ._work import Handler, Worker
from .v1 import driftproof_pb2 as pb


class Client:
    """A connection to one cluster, for use with `async with` on one event loop.

    What is left out comes from the same environment variables as for the driftproof command.

    Args:
        addrs: Doors as host:port, by default $DRIFTPROOF_ADDR or 127.0.0.1:7400. With TLS, give three or more.
        key: The API key's secret, by default from $DRIFTPROOF_KEY_FILE or $DRIFTPROOF_KEY.
        ca_file: Turns on TLS, with the CAs in this file. The default is $DRIFTPROOF_CA.
        tls: Turns on TLS with the system's CAs, as does $DRIFTPROOF_TLS.
        allow_cleartext_key: Lets the key leave loopback without TLS. It is off because whoever sees the traffic then
            has the key. Turn it on for a network that is encrypted in another way. See journal/client-trust.md.
        cluster: The id that the cluster must have, by default $DRIFTPROOF_EXPECT_CLUSTER, or else the one that
            the key was made for, or else that of the cluster to which most of `addrs` belong.
        zone: The zone whose doors it prefers, by default $DRIFTPROOF_ZONE. With none, it prefers the nearest.
        use_env: False takes no default from the environment.
        discover: False keeps the client on `addrs`, as it must behind a load balancer or a tunnel.
        lease: The seconds for which a session lasts without a renewal, from 1 to 3600.
        worker: A label for people, by default the host name and the process id.
        identity_dir: A local folder for a locked file, by default $DRIFTPROOF_IDENTITY_DIR. If the process crashes,
            the next client with that folder ends its sessions at once. It is off because only you know a folder that
            outlasts the process. Turn it on unless unfenced work goes on after its death. See journal/takeover.md.
        connect_timeout: The seconds after which connecting raises UnavailableError.
        on_wait: Is told how long each batch of appended or published events took to be stored. It must be quick.
        clock: The clock by which leases are timed, in seconds. Replace it only in tests.
    """

    def __init__(
        self,
        addrs: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        tls: bool = False,
        allow_cleartext_key: bool = False,
        cluster: str | None = None,
        zone: str | None = None,
        use_env: bool = True,
        discover: bool = True,
        lease: float = 10,
        worker: str | None = None,
        identity_dir: str | os.PathLike[str] | None = None,
        connect_timeout: float = 30,
        on_wait: Callable[[Wait], object] | None = None,
        clock: Callable[[], float] = boot_clock,
    ) -> None:
        if not 1 <= lease <= 3600:
            raise InvalidError(f"a lease lasts from 1 to 3600 seconds, not {lease}")
        refuse_keys(addrs=addrs, ca_file=ca_file, cluster=cluster, zone=zone, worker=worker, identity_dir=identity_dir)
        env, key, cluster = variables(os.environ if use_env else {}), key and trim(key), cluster and trim(cluster)
        identity = Identity(identity_dir or env["DRIFTPROOF_IDENTITY_DIR"])
        worker = worker or f"{socket.gethostname()}:{os.getpid()}"
        self._settings = SessionSettings(lease, worker, clock, identity, on_wait=on_wait)
        check_name(self._settings.worker)
        access = Access.resolve(env, addrs, key, ca_file, tls, allow_cleartext_key, cluster, zone)
        self._all_doors, self._connect_timeout = Doors(access, discover, lease), connect_timeout
        self._connected, self._closing = False, asyncio.Event()
        self._named = Named(self._all_doors, self._settings)
        self._workers: dict[asyncio.Task[None], Worker] = {}
        self._producers = Producers(self._all_doors, lease, self._settings.unreported, on_wait)
        self._closed: asyncio.Task[None] | None = None  # until a caller has had its result

    async def connect(self) -> Self:
        """Find the cluster and check the key. `async with` does this."""
        claim_grpc()
        try:
            await self._all_doors.connect(self._connect_timeout)
            await self._settings.identity.take_over(self._all_doors)
        except BaseException:
            await self._settings.identity.close()
            await self._all_doors.close()
            raise
        self._connected = True
        return self

    @coroutine_function
    def close(self) -> Coroutine[Any, Any, None]:
        """Stop any work, flush and release every lease, flush every producer, and disconnect. `async with` does this.

        It waits for as long as events are being stored, and gives up with UnavailableError after a whole lease with no
        progress. It raises unless every event that was still on its way is stored. It also raises any earlier failure
        of a producer, or of appends under a named lease, that no call has raised.

        Any number of tasks may call it, including handlers, and each waits for the end. Cancelling it does not stop it.
        """
        return Unwithdrawn(self._await_close(), self._begin_close)

    def _begin_close(self) -> None:
        if not self._closing.is_set():
            self._closing.set()
            self._settings.unreported.closing = True
            self._closed = start_task(self._close())

    async def _await_close(self) -> None:
        for worker in self._workers.values():
            worker.excuse_caller()
        self._begin_close()
        if closed := self._closed:
            await asyncio.wait([closed])
            self._closed = None
            closed.result()

    async def _close(self) -> None:
        self._named.stop_acquiring()  # a handler may be waiting for a named lease
        sessions = self._named.sessions
        try:
            for worker in list(self._workers.values()):
                await worker.handed_on.wait()
            self._producers.seal()
            with giving_up_if_stalled(sessions, self._settings.lease):
                await asyncio.gather(*[session.close() for session in sessions])
                await self._producers.flush()
        finally:
            self._producers.abort()
            for session in sessions:
                session.abort(ClosedError("the client is closed"))
            await self._settings.identity.close()
            await self._all_doors.close()
        self._settings.unreported.raise_first()

    async def __aenter__(self) -> Self:
        return await self.connect()

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _check_connected(self) -> None:
        if not self._connected:
            raise ClosedError("the client is not connected: use `async with Client() as client`")

    @property
    def _doors(self) -> Doors:
        self._check_connected()
        return self._all_doors

    @property
    def cluster(self) -> str:
        """The id of the cluster. The client never talks to another."""
        return self._doors.cluster

    def _check_open(self) -> None:
        if self._closing.is_set():
            raise ClosedError("the client is closed")

    async def work(self, pool: str, handler: Handler, *, stop: asyncio.Event | None = None) -> None:
        """Join a pool, and run `handler` as a task for each shard that it grants.

        The handler should return soon after its lease is draining. Returning flushes and releases the lease. If it
        raises, that is logged, and the pool deals the shard again. Should the shard come back here, the next call
        is delayed, longer each time, up to 30 s. If the session ends, another is opened.

        When `stop` is set, the client is closed or the call is cancelled, it drains every lease, waits for the
        handlers and hands the shards on. Cancelling it again cancels the handlers. `sys.exit` in a handler stops it in
        the same way, and is then raised from here.
        """
        await self._work(pool, "shards", handler, stop)

    async def work_blocks(
        self, pool: str, handler: Callable[[Block], Awaitable[object]], *, stop: asyncio.Event | None = None
    ) -> None:
        """Like `work`, for a pool with partitions. The handler reads partition `block.index` from `block.cursor` on."""
        await self._work(pool, "blocks", lambda lease: handler(Block(lease)), stop)

    async def consume(
        self, group: str, handler: Callable[[Share], Awaitable[object]], *, stop: asyncio.Event | None = None
    ) -> None:
        """Like `work`, for a consumer group. It runs `handler` for each share that the group grants."""
        saved_from: dict[int, bytes] = {}
        await self._work(group, "shares", lambda lease: handler(Share(lease, self._doors, group, saved_from)), stop)

    async def _work(self, pool: str, takes: Takes, handler: Handler, stop: asyncio.Event | None) -> None:
        check_name(pool)
        self._check_open()
        worker = Worker(self._doors, self._settings, pool, takes, handler)
        running = start_task(worker.run(self._closing, stop or self._closing))
        self._workers[running] = worker
        running.add_done_callback(lambda task: self._workers.pop(task).handed_on.set())
        try:
            await asyncio.shield(running)
        except asyncio.CancelledError:
            worker.stop.set()
            await running
            raise
        if worker.exit:
            raise worker.exit

    async def acquire(self, shard: str, *, wait: bool = True) -> Lease:
        """Take a lease on a named shard. If it is held, queue for it, or with `wait=False` raise BusyError.

        Cancelling the call leaves the queue.
        """
        check_name(shard)
        self._check_open()
        self._check_connected()
        return await self._named.acquire(shard, wait)

    async def producer(
        self, inbox: str, *, id: str | None = None, first: int | None = None, resume: bool = False
    ) -> Producer:
        """Return a producer for an inbox, which by default issues its id.

        To go on after an earlier process, give its `id`, or always a name of your own. The events are then numbered
        from `first`, from 1, or with `resume` from the first number that the inbox lacks. Under one id, a number must
        stand for the same event in every process. Those that the inbox has are compared, and not stored again.
        """
        self._check_connected()
        return await self._producers.open(inbox, id, first, resume)

    def read(
        self,
        shard: str,
        *,
        start: int = 0,
        mark: str = "",
        last: int | None = None,
        since: datetime | None = None,
        subject: str = "",
        follow: bool = False,
        stale: bool = False,
    ) -> AsyncIterator[MarkedEvent]:
        """Yield a stream's events in order, including every append that was confirmed before the read began.

        It begins at the number `start`, at the `last` so many events, at the time `since`, or else at the first
        event that is kept. `follow` waits for new events. `stale` reads what one server has, even with no quorum.
        A `subject` leaves out the events that have another. It does not go with `last`.

        If a recovery loses events that it has yielded, it raises LostEventsError. To have the same check when you
        resume at `start`, give the `mark` of the event before.
        """
        check_name(shard)
        if last is not None and last < 1:
            raise InvalidError(f"last is a number of events, which must be at least 1, and not {last}")
        if bool(start) + bool(last) + bool(since) > 1 or start < 0:
            raise InvalidError("a read takes at most one of start, last and since, and no negative number")
        check_subject(subject, self._doors.version)
        since_ms = int(since.timestamp() * 1000) if since else 0
        request = pb.ReadRequest(
            shard=shard, mark=mark, last=last, since_unix_ms=since_ms, subject=subject, stale=stale
        )
        setattr(request, "from", start)
        return _reads.read(self._doors, request, follow)

    def feed(
        self,
        prefix: str = "",
        *,
        subject: str = "",
        position: bytes = b"",
        from_now: bool = False,
        share: int = 0,
        shares: int = 1,
        follow: bool = False,
        skip_trimmed: bool = False,
        block_split: bool = False,
    ) -> AsyncIterator[FeedPage]:
        """Yield the events of all streams under `prefix`, or only those with a `subject`, page by page.

        It resumes after `position`, or else starts at the oldest event, or with `from_now` at the newest. It takes
        part `share`, from 0, of `shares` parts of the streams. Events that were deleted before the feed reached
        them raise TrimmedError, or with `skip_trimmed` are listed in `FeedPage.missed`.

        The prefix "scans" covers "scans" and "scans/7", but not "scans-hr". One that does not end in a letter or
        digit, such as "dock-", covers every name that starts with it, and so does "scans*". `block_split` resumes,
        as the whole feed, the position of a share that splits the streams as the first release did.
        """
        if prefix:
            check_name(prefix)
        if not 0 <= share < shares:
            raise InvalidError(f"there is no share {share} of {shares}: shares count from 0")
        check_subject(subject, self._doors.version)
        request = pb.FeedRequest(
            prefix=prefix,
            subject=subject,
            position=position,
            from_now=from_now and not position,
            part=share,
            parts=shares,
            skip_trimmed=skip_trimmed,
            block_split=block_split,
        )
        return _reads.feed(self._doors, request, follow)

    async def describe(self, shard: str) -> ShardInfo:
        """Say who holds a shard, and where its stream stands."""
        check_name(shard)
        s = await self._doors.call("Describe", pb.DescribeRequest(shard=shard), pb.ShardInfo)
        return ShardInfo(shard, s.held, s.worker, s.token, s.first, s.next, s.cursor)
