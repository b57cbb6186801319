"""Calls one door, over gRPC and by frames."""

import asyncio
import contextlib
import enum
import math
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from typing import Any

import grpc
from google.protobuf.any_pb2 import Any as Packed
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from ._directory import Directory
from ._errors import DriftproofError, InvalidError, NoAnswerError, WrongClusterError, exception_for
from ._frame_route import FrameRoute, FrameStream
from ._frames.flow import UNLIMITED
from ._frames.unanswered import Answer
from ._inquiry import ask_again
from ._names import connect
from ._outbox import Copy
from ._revoked import Look
from ._silence import Silence
from ._tasks import Tasks, now
from .v1 import driftproof_pb2 as pb

SERVICE = "/driftproof.v1.Driftproof/"
_HEALTH_CHECK, _SERVING = "/grpc.health.v1.Health/Check", b"\x08\x01"
_DOOR_HEADER = "driftproof-door"
# Field 2047, which no message has, with 9 KiB. That fills at least one packet, even where frames are jumbo.
_WIDE_PROBE = b"\xfa\x7f\x80\x48" + bytes(9 << 10)
_LEAST_SPARE_GAP, _MOST_SPARE_GAP, _SPARE_GAP_GROWTH = 1.0, 4.0, 1.5
_RECHECK_EVERY, _CONNECT_LIMIT = 0.1, 20.0
_LEAVING_APPENDS = 0.5  # a standby's appends get this long to leave its connection, which then needs no second
_OPTIONS = [
    ("grpc.use_local_subchannel_pool", 1),  # or the two channels of a door would share one connection
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 20_000),  # the client dials again by itself, with its own backoff
    ("grpc.max_receive_message_length", 64 << 20),
]


class _TryAgainError(NoAnswerError):
    """The door itself has said so."""


class PostponedError(Exception):
    """The service is well, and will take the request after about so many seconds."""

    def __init__(self, message: str, seconds: float) -> None:
        super().__init__(message)
        self.seconds = seconds


class Health(enum.Enum):
    WELL = enum.auto()
    LEADERLESS = enum.auto()
    DEAD = enum.auto()


def _refusal(error: Any) -> DriftproofError | PostponedError | None:
    """Say why the service refused a call, or None if it is worth sending again."""
    trailers = dict(tuple(error.trailing_metadata() or ()))
    # With no code the service has not spoken, and a door that dies can cause any status.
    if (code := trailers.get("driftproof-code")) is None:
        return InvalidError(error.details()) if error.code() == grpc.StatusCode.INVALID_ARGUMENT else None
    # The details are field 3 of a google.rpc.Status, which is not worth a dependency.
    fields: Any = UnknownFieldSet(Empty.FromString(trailers.get("grpc-status-details-bin", b"")))
    for field in fields:
        if field.field_number == 3:
            reason = pb.Error.FromString(Packed.FromString(field.data).value)
            if reason.retry_after_ms:
                return PostponedError(reason.message, reason.retry_after_ms / 1000)
            return None if code == "UNAVAILABLE" else exception_for(reason)
    return None if code == "UNAVAILABLE" else DriftproofError(f"{code}: {error.details()}")


def _connects(channel: Any) -> bool:
    """Whether a call would have to make a connection."""
    return not channel or channel.get_state() == grpc.ChannelConnectivity.IDLE


class Door:
    """A door has two connections for gRPC, so that renewals never wait behind events, and one for frames.

    Each is made when it is first needed.
    """

    def __init__(
        self,
        addr: str,
        directory: Directory,
        closing: Tasks,
        standby: bool,
        expecting: Callable[["Door"], contextlib.AbstractContextManager[None]],
    ) -> None:
        self.addr, self.obstacle = addr, "it has not answered"
        self.answers = 0
        self.leave_within = 0.0  # seconds, if its latest answer asked its clients to go elsewhere
        self._leader_is_late = False
        self.full_for = ""  # "standbys" or "all", if its latest answer said that it has no room for them
        self.left = asyncio.Event()
        self._directory, self._closing, self._expecting = directory, closing, expecting
        self._calls: dict[Any, bool] = {}  # those under way, and whether each may finish after the door is left
        self._channels: dict[bool, Any] = {}  # by whether it is for events
        self._reached: dict[Any, str] = {}  # which door has last answered on each channel
        self._silences: dict[Any, Silence] = {}  # calls have no timeout, so one watches each channel
        self._target = directory.names.next_target(addr)
        self._shared_until = math.inf if standby else -math.inf
        self._shared, self._bulk_calls = standby, 0
        self.frames = FrameRoute(self, self._target.ips, directory, closing, self._shared_until)
        self._holder: str | Exception = ""  # of its certificate, or why that could not be seen
        self._looking: asyncio.Task[None] | None = None  # at its certificate
        self._asking: asyncio.Task[str] | None = None  # what is revoked
        self._look = Look(directory.revoked, addr)
        self._opened_at, self._spare_gap = now(), 0.0  # the gap is known once it has answered
        self._racing: asyncio.Task[bool] | None = None  # to make the connection for events
        self._outrun: list[Any] = []  # channels that have been replaced, on which older calls may still finish
        self._pins: dict[Any, set[str]] = {}  # the holders whose certificates a channel trusts in place of the CA

    def race_with(self, rival: "Door") -> None:
        """Share the look at the certificate with an earlier dial of this address, if that is still under way."""
        if not rival.answers and not rival.left.is_set():
            self._look = rival._look

    def settle_after(self, seconds: float) -> None:
        """Set when a standby, which carries all calls on its one connection, makes its other handshakes."""
        self.frames.dial_by(now() + seconds)
        self._shared_until = min(self._shared_until, now() + seconds + _LEAVING_APPENDS)

    def separate(self) -> None:
        """Keep the next calls from waiting behind events."""
        self._shared_until = -math.inf

    @contextlib.contextmanager
    def _calling(self, bulk: bool) -> Iterator[None]:
        self._bulk_calls += bulk
        try:
            yield
        finally:
            self._bulk_calls -= bulk

    async def _channel(self, bulk: bool) -> Any:
        bulk = bulk or now() < self._shared_until
        if self._shared and not bulk:
            self._shared = False
            if True in self._channels and not self._bulk_calls and (not self._racing or self._racing.done()):
                self._channels[False] = self._channels.pop(True)
        if bulk and self._spare_gap and self._shared_until < math.inf:  # no event waits for a standby
            self._check_open()
            if (not self._racing or self._racing.done()) and _connects(self._channels.get(True)):
                self._racing = self._closing.start(self._race())
            if (racing := self._racing) and not racing.done():
                with self._expecting(self):
                    await asyncio.wait([racing])
                    self._check_open()
                    if not racing.result():
                        raise NoAnswerError(self.obstacle)
        return await self._checked_channel(bulk)

    async def _catch_up_on_revocations(self) -> None:
        """gRPC sends the key as soon as it can connect. So a bare connection first shows that the network is back."""

        async def ask() -> str:
            try:
                async with asyncio.timeout(_CONNECT_LIMIT), connect(self.addr, await self._target.ips()):
                    pass
            except (OSError, ValueError) as error:
                return str(error) or "it takes no connection"
            await ask_again(self._directory, self.addr)
            return ""

        self._check_open()
        if not self._asking or self._asking.done():
            self._asking = self._closing.start(ask())
        await asyncio.wait([asking := self._asking])
        self._check_open()
        if obstacle := asking.result():
            self.obstacle = obstacle
            raise NoAnswerError(obstacle)

    async def _checked_channel(self, bulk: bool) -> Any:
        if self._directory.doors_to_ask_again(self.addr) and _connects(self._channels.get(bulk)):
            await self._catch_up_on_revocations()
        if self._directory.revoked.holders:
            if not self._trusts_only_the_sound(bulk):
                self._retire(bulk)
            await self._check_certificate(bulk)
        target = "" if bulk in self._channels else await self._target()
        self._check_open()
        if bulk not in self._channels:
            self._channels[bulk] = self._new_channel(target)
        return self._channels[bulk]

    def _trusts_only_the_sound(self, bulk: bool) -> bool:
        pins = self._pins.get(self._channels.get(bulk))
        return pins is not None and pins.isdisjoint(self._directory.revoked.holders)

    def _retire(self, bulk: bool) -> None:
        if channel := self._channels.pop(bulk, None):
            self._outrun.append(channel)
            self._reached.pop(channel, None)
            self._pins.pop(channel, None)

    def _new_channel(self, target: str) -> Any:
        silence = Silence(self.addr, lambda: bool(channel.get_state() == grpc.ChannelConnectivity.READY))
        # The certificate must name the authority.
        channel = self._secured(target, [*_OPTIONS, *silence.options, ("grpc.default_authority", self.addr)])
        self._silences[channel] = silence
        return channel

    def _secured(self, target: str, options: list[tuple[str, Any]]) -> Any:
        if not self._directory.access.tls:
            return grpc.aio.insecure_channel(target, options)
        if not self._directory.revoked.holders:
            return grpc.aio.secure_channel(target, grpc.ssl_channel_credentials(self._directory.read_ca()), options)
        if not (pins := self._directory.revoked.sound()):
            self.obstacle = "its certificate has not been checked"
            raise NoAnswerError(self.obstacle)
        channel = grpc.aio.secure_channel(target, grpc.ssl_channel_credentials("".join(pins).encode()), options)
        self._pins[channel] = set(pins.values())
        return channel

    @property
    def _patience(self) -> float:
        """A single node is more likely to be busy than to have lost a handshake, so it gets the longest."""
        return _MOST_SPARE_GAP if self._directory.names_a_node(self.addr) else self._spare_gap

    async def _race(self) -> bool:
        """Make the connection for events, and return False if its certificate stands in the way.

        A load balancer may give it to a hung door. So while its handshake lasts, one spare after another is dialled.
        """
        ended, dials = asyncio.get_running_loop().create_future(), Tasks()

        def end(admitted: bool) -> None:
            if not ended.done():
                ended.set_result(admitted)

        async def first() -> None:
            try:
                await self._connect(await self._checked_channel(bulk=True))
                end(True)
            except NoAnswerError:
                pass
            finally:
                end(False)

        async def spare() -> None:
            if revoked := self._directory.revoked.holders:
                holder = await self._look.holder()
                if isinstance(holder, Exception) or holder in revoked:
                    return
            try:
                channel = self._new_channel(await self._target())
            except NoAnswerError:
                return
            try:
                await self._connect(channel)
                ready = channel.get_state() == grpc.ChannelConnectivity.READY
                if ready and not ended.done() and not self.left.is_set():
                    self._retire(True)
                    self._channels[True] = channel
                    end(True)
            finally:
                if channel is not self._channels.get(True):
                    self._pins.pop(channel, None)
                    del self._silences[channel]
                    await channel.close()

        gap, latest = self._patience, None
        try:
            dials.start(first())
            while not (await asyncio.wait([ended], timeout=gap))[0]:
                if latest:
                    latest.cancel()
                gap, latest = gap * _SPARE_GAP_GROWTH, dials.start(spare())
            return bool(ended.result())
        finally:
            dials.cancel()
            await dials.wait()

    async def _connect(self, channel: Any) -> None:
        with contextlib.suppress(grpc.aio.AioRpcError):  # the next call says why
            await channel.unary_unary(_HEALTH_CHECK)(b"", metadata=self._directory.metadata)

    async def _check_certificate(self, bulk: bool) -> None:
        """Look at the certificate before gRPC makes a connection. A call on one that is open does not wait for that."""

        async def look() -> None:
            self._holder = await self._look.holder()

        self._check_open()
        connects = _connects(self._channels.get(bulk))
        if not self._looking or (connects and self._looking.done()):
            if self._looking:
                self._look = Look(self._directory.revoked, self.addr)
            self._looking = self._closing.start(look())
        looking = self._looking
        while connects and not looking.done():  # a call that an earlier look has admitted may connect meanwhile
            await asyncio.wait([looking], timeout=_RECHECK_EVERY)
            self._check_open()
            connects = _connects(self._channels.get(bulk))
        if self._holder in self._directory.revoked.holders:
            self.obstacle = "its certificate has been revoked"
        elif connects and isinstance(self._holder, Exception):
            self.obstacle = str(self._holder) or "the handshake timed out"
        else:
            return
        raise NoAnswerError(self.obstacle)

    async def ask(self, method: str, request: bytes, *, bulk: bool = False, outlast: float | None = None) -> bytes:
        """Send one copy of a request. It ends when the door is left, or with `outlast` after so many seconds."""
        with self._calling(bulk):
            return await self._ask(method, request, bulk, outlast)

    async def _ask(self, method: str, request: bytes, bulk: bool, outlast: float | None) -> bytes:
        channel = await self._channel(bulk)
        call = channel.unary_unary(method)(request, timeout=outlast, metadata=self._directory.metadata)
        self._calls[call] = outlast is not None
        try:
            with self.translating(), self._silences[channel]:
                reply: bytes = await call
                headers = dict(tuple(await call.initial_metadata()))
        finally:
            self._forget(call)
        self.answers += 1
        # Where the first handshake was slow, the next may be too.
        self._spare_gap = self._spare_gap or min(_LEAST_SPARE_GAP + 2 * (now() - self._opened_at), _MOST_SPARE_GAP)
        self._reached[channel] = headers.get(_DOOR_HEADER, "")
        self.leave_within = int(headers.get("driftproof-leave-ms", 0)) / 1000
        self._leader_is_late = "driftproof-leader-late" in headers
        self.full_for = headers.get("driftproof-full", "")
        self._directory.note_own(self.addr)
        if headers.get("driftproof-cluster") == self._directory.cluster:
            self._directory.founding = headers.get("driftproof-founding", self._directory.founding)
        return reply

    @property
    def is_split(self) -> bool:
        """Whether a load balancer has given its connections to different doors."""
        return len({*self._reached.values(), *([self.frames.welcome.door] if self.frames.welcome else [])}) > 1

    async def probe(self, bulk: bool = False) -> Health:
        """The door answers this by itself, so it tells a door that has failed from a service that is slow."""
        if bulk and self.frames.is_open:
            if not (answer := await self.frames.probe()):
                return Health.DEAD
            if not answer.has_leader or answer.leader_is_late:
                return Health.LEADERLESS
            if not self._bulk_calls:
                return Health.WELL
        try:
            serving = await self.ask(_HEALTH_CHECK, b"", bulk=bulk) == _SERVING
        except NoAnswerError:
            return Health.DEAD
        except DriftproofError:
            return Health.WELL  # no door is better, and the program's own calls report the refusal
        return Health.WELL if serving and not self._leader_is_late else Health.LEADERLESS

    async def probe_wide(self) -> None:
        """Return once the connection for events has carried a large request, which the door answers by itself."""
        with contextlib.suppress(DriftproofError, _TryAgainError):  # a refusal is an answer too
            await self.ask(SERVICE + "AppendMany", _WIDE_PROBE, bulk=True)

    @contextlib.asynccontextmanager
    async def append_stream(
        self, session: pb.Session, changed: Callable[[], None]
    ) -> AsyncIterator["AppendStream | FrameStream"]:
        """It calls back when the stream may be outdated, or the slots may have moved."""
        await self._await_frames()
        with contextlib.ExitStack() as ending:
            self.frames.watchers.add(changed)
            ending.callback(self.frames.watchers.discard, changed)
            if stream := self.frames.stream(session.secret):
                ending.callback(self.frames.streams.discard, stream)
                yield stream
            else:
                ending.enter_context(self._calling(bulk=True))
                channel = await self._channel(bulk=True)
                call = channel.stream_stream(SERVICE + "AppendStream")(metadata=self._directory.metadata)
                self._calls[call] = False
                ending.callback(self._forget, call)
                yield AppendStream(self, call, channel, session)

    async def _await_frames(self) -> None:
        """Wait a while for their handshake, unless there is a standby's connection to use meanwhile."""
        await self._check_after_failed_handshake()
        self.frames.dial_if_due()
        if now() >= self._shared_until and (seconds := self.frames.handshake_left(self._patience)):
            with contextlib.suppress(TimeoutError), self._expecting(self):  # one that is late may mean a failed door
                async with asyncio.timeout(seconds):
                    await self.frames.changed.wait()
            self.frames.handshake_failed = not self.frames.is_open
            await self._check_after_failed_handshake()

    async def _check_after_failed_handshake(self) -> None:
        """The door may be swamped with handshakes, so it gets no other for appends until it has answered a probe."""
        if self.frames.handshake_failed:
            with self._expecting(self):
                if await self.probe() is Health.DEAD:
                    raise NoAnswerError(self.obstacle)
            self.frames.handshake_failed = False

    @contextlib.asynccontextmanager
    async def follow(self, request: pb.ReadRequest, seconds: float) -> AsyncIterator["Stream"]:
        """It keeps no channel open, since its reader may never come back."""
        with self._calling(bulk=True):
            channel = await self._channel(bulk=True)
            method = channel.unary_stream(SERVICE + "Follow")
            call = method(request.SerializeToString(), timeout=seconds, metadata=self._directory.metadata)
            try:
                yield Stream(self, call, channel)
            finally:
                call.cancel()

    def _check_open(self) -> None:
        if self.left.is_set():
            raise NoAnswerError("the client has left the door")

    @contextlib.contextmanager
    def translating(self) -> Iterator[None]:
        """Turn gRPC's errors into a refusal, or into NoAnswerError."""
        task = asyncio.current_task()
        assert task
        cancellations = task.cancelling()
        try:
            yield
        except grpc.aio.AioRpcError as error:
            verdict = self._verdict(error)
            self.obstacle = str(verdict)
            raise verdict from None
        except asyncio.CancelledError:
            if task.cancelling() == cancellations:  # it was the call that was cancelled, and not the caller
                self._check_open()
            raise

    def _verdict(self, error: Any) -> Exception:
        refusal, directory = _refusal(error), self._directory
        headers = dict((*(error.initial_metadata() or ()), *(error.trailing_metadata() or ())))
        if isinstance(refusal, WrongClusterError) and headers.get("driftproof-cluster") != directory.cluster:
            if not directory.note_stranger(self.addr):
                return NoAnswerError(str(refusal))
        elif refusal is None:
            directory.strangers.discard(self.addr)
            if self._pins and "handshake" in (error.details() or "").lower():
                directory.revoked.survey(self.addr)
        return refusal or (_TryAgainError if "driftproof-code" in headers else NoAnswerError)(error.details())

    def _forget(self, call: Any) -> None:
        call.cancel()
        del self._calls[call]
        self._close_if_done()

    def leave(self) -> None:
        if not self.left.is_set():
            self.left.set()
            self.frames.leave()
            for task in filter(None, (self._looking, self._racing, self._asking)):
                task.cancel()
            for call, outlasts in self._calls.items():
                if not outlasts:
                    call.cancel()
            self._close_if_done()

    def _close_if_done(self) -> None:
        if self.left.is_set() and not self._calls:
            for channel in (*self._channels.values(), *self._outrun):
                self._closing.start(channel.close())


class Stream:
    def __init__(self, door: Door, call: Any, channel: Any) -> None:
        self._door, self._call, self._channel = door, call, channel

    async def read(self) -> bytes:
        with self._door.translating(), self._door._silences[self._channel]:
            data = await self._call.read()
        if not isinstance(data, bytes):
            raise NoAnswerError("the door ended the stream")
        return data


class AppendStream(Stream):
    """Sends appends over gRPC, for as long as there is no connection for frames."""

    most_requests = 4  # a request costs the door much, so further appends gather behind these
    first_credit, slot_sets, held = UNLIMITED.cost, None, False

    def __init__(self, door: Door, call: Any, channel: Any, session: pb.Session) -> None:
        super().__init__(door, call, channel)
        self._session, self._answered = session, False

    @property
    def outdated(self) -> bool:
        return self._door.frames.is_open

    def abandon(self) -> None:
        """The door gives up by itself, if a set does not answer."""

    async def send(self, copies: Sequence[Copy], _cost: int) -> None:
        self._door.frames.dial_if_due()
        request = pb.AppendManyRequest(session=self._session)
        for outbox, batch, _ in copies:
            outbox.put(batch, request)
        # If the stream has failed, `receive` says why.
        with self._door.translating(), contextlib.suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
            await self._call.write(request.SerializeToString())

    async def receive(self) -> Answer:
        data = await self.read()
        self._door.answers += 1
        if not self._answered:
            self._answered = True
            self._door._reached[self._channel] = dict(tuple(await self._call.initial_metadata())).get(_DOOR_HEADER, "")
        reply = pb.AppendManyResponse.FromString(data)
        failures = {failure.index: failure for failure in reply.failures}
        return Answer(reply.stored + len(reply.failures), failures, dict(enumerate(reply.sets)))
