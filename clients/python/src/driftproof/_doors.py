"""Calls one cluster over gRPC, and moves to another of its doors when one does not answer."""

import asyncio
import contextlib
import random
from typing import Any, TypeVar

import grpc
from google.protobuf.any_pb2 import Any as Packed
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import Message
from google.protobuf.unknown_fields import UnknownFieldSet

from ._errors import ClosedError, DriftproofError, InvalidError, UnavailableError, WrongClusterError, exception_for
from ._settings import Access
from ._tasks import Tasks, log
from .v1 import driftproof_pb2 as pb

# Seconds without an answer, after which another door is tried. It doubles, so that a slow cluster is still heard.
FIRST_PATIENCE, LONGEST_PATIENCE = 2.0, 12.0
POLL_MS = 3000
_DISCOVER_EVERY = 30.0
_SERVICE = "/driftproof.v1.Driftproof/"
_OPTIONS = [
    ("grpc.use_local_subchannel_pool", 1),  # or the two channels of a door would share one connection
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.max_receive_message_length", 64 << 20),
]

Reply = TypeVar("Reply", bound=Message)


class NoAnswerError(Exception):
    """One copy of a request got no verdict. It may have taken effect, and is safe to send again."""


class Door:
    """A door has two connections, so that renewals never wait behind events."""

    def __init__(self, addr: str, tls: bool, ca: bytes | None) -> None:
        self.addr, self.stranger = addr, False
        target = f"dns:///{addr}"
        self.control, self.bulk = (
            grpc.aio.secure_channel(target, grpc.ssl_channel_credentials(ca), _OPTIONS)
            if tls
            else grpc.aio.insecure_channel(target, _OPTIONS)
            for _ in range(2)
        )


def _refusal(error: Any) -> DriftproofError | None:
    """Say why the service refused a call, or None if it is worth sending again."""
    trailers = dict(tuple(error.trailing_metadata() or ()))
    # With no code the service has not spoken, and a door that dies can cause any status.
    if (code := trailers.get("driftproof-code")) in (None, "UNAVAILABLE"):
        return InvalidError(error.details()) if error.code() == grpc.StatusCode.INVALID_ARGUMENT else None
    # The details are field 3 of a google.rpc.Status, which is not worth a dependency.
    fields: Any = UnknownFieldSet(Empty.FromString(trailers.get("grpc-status-details-bin", b"")))
    for field in fields:
        if field.field_number == 3:
            return exception_for(pb.Error.FromString(Packed.FromString(field.data).value))
    return DriftproofError(f"{code}: {error.details()}")


class Doors:
    def __init__(self, access: Access, discover: bool) -> None:
        self.cluster = access.cluster
        self._access, self._discover, self._ca = access, discover, access.read_ca()
        self._opened: dict[str, Door] = {}
        self._retired: list[Door] = []
        self._addrs = random.sample(access.addrs, len(access.addrs))
        self._current, self._failures, self._obstacle = self._addrs[0], 0, "none has answered"
        self._tasks, self._closed = Tasks(), False

    def _door(self, addr: str) -> Door:
        if self._closed:
            raise ClosedError("the client is closed")
        if addr not in self._opened:
            self._opened[addr] = Door(addr, self._access.tls, self._ca)
        return self._opened[addr]

    @property
    def current(self) -> Door:
        return self._door(self._current)

    @property
    def _metadata(self) -> tuple[tuple[str, str], ...]:
        key = (("authorization", f"Bearer {self._access.key}"),) if self._access.key else ()
        return (*key, ("driftproof-cluster", self.cluster)) if self.cluster else key

    def leave(self, door: Door, why: object) -> None:
        """Move on from a door that gave no answer, unless another call has done so."""
        if door.addr != self._current:
            return
        self._obstacle = f"{door.addr}: {why}"
        after = self._addrs.index(door.addr) + 1 if door.addr in self._addrs else 0
        self._current = self._addrs[after % len(self._addrs)]
        self._failures += 1
        if self._failures == 2 * len(self._addrs):
            log.warning("no door answers, and the client keeps trying: %s", self._obstacle)
        self._reload_ca()

    def _reload_ca(self) -> None:
        with contextlib.suppress(InvalidError):  # the file may be half written
            if (ca := self._access.read_ca()) != self._ca:
                self._retired += self._opened.values()
                self._ca, self._opened = ca, {}

    def verdict(self, door: Door, error: Any) -> Exception:
        """Turn gRPC's error into a refusal, or into NoAnswerError."""
        refusal = _refusal(error)
        headers = dict((*(error.initial_metadata() or ()), *(error.trailing_metadata() or ())))
        if isinstance(refusal, WrongClusterError) and headers.get("driftproof-cluster") != self.cluster:
            door.stranger = True
            if not all(self._door(addr).stranger for addr in self._addrs):
                return NoAnswerError(str(refusal))
        elif refusal is None:
            door.stranger = False
        return refusal or NoAnswerError(error.details())

    async def ask(self, door: Door, name: str, request: Message, reply: type[Reply], patience: float) -> Reply:
        """Send one copy of a request to one door."""
        channel = door.bulk if name in ("Read", "Feed") else door.control
        try:
            data = await channel.unary_unary(_SERVICE + name)(
                request.SerializeToString(), timeout=patience, metadata=self._metadata
            )
        except grpc.aio.AioRpcError as error:
            raise self.verdict(door, error) from None
        except asyncio.CancelledError:
            task = asyncio.current_task()
            if self._closed and task and not task.cancelling():  # it was the channel that cancelled the call
                raise ClosedError("the client is closed") from None
            raise
        door.stranger, self._failures = False, 0
        return reply.FromString(data)

    async def call(self, name: str, request: Message, reply: type[Reply], wait_ms: int = 0) -> Reply:
        """Send a request, unchanged, until it is answered. Every call is safe to repeat."""
        patience, pause, loop = FIRST_PATIENCE, 0.01, asyncio.get_running_loop()
        while True:
            door, began = self.current, loop.time()
            try:
                return await self.ask(door, name, request, reply, wait_ms / 1000 + patience)
            except NoAnswerError as error:
                self.leave(door, error)
            if loop.time() - began >= patience:
                patience = min(2 * patience, LONGEST_PATIENCE)
            await asyncio.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, 0.5)

    def append_stream(self, door: Door) -> "AppendStream":
        return AppendStream(self, door, door.bulk.stream_stream(_SERVICE + "AppendStream")(metadata=self._metadata))

    async def connect(self, patience: float) -> None:
        try:
            async with asyncio.timeout(patience):
                while not self.cluster:
                    await self._identify()
                self._learn(await self.call("Status", pb.StatusRequest(), pb.ClusterStatus))
        except TimeoutError:
            raise UnavailableError(f"no door answered within {patience:g} s: {self._obstacle}") from None
        if self._discover:
            self._tasks.start(self._keep_learning())

    async def _identify(self) -> None:
        """Find the cluster that the addresses mean. Another may have taken one of them."""
        seeds = set(self._access.addrs)
        owned: dict[str, set[str]] = {}
        refusals: list[DriftproofError] = []
        servers_heard: list[str] = []

        async def poll(addr: str) -> None:
            try:
                status = await self.ask(self._door(addr), "Status", pb.StatusRequest(), pb.ClusterStatus, 5)
            except NoAnswerError as error:
                self._obstacle = f"{addr}: {error}"
            except DriftproofError as refusal:
                refusals.append(refusal)
            else:
                servers = {m.member.door_addr for m in status.members}
                owned.setdefault(status.cluster, set()).update({addr, *servers, *status.gateways} & seeds)
                servers_heard.extend({addr} & servers)
                if not self.cluster and 2 * len(owned[status.cluster]) > len(seeds):
                    self.cluster, self._current = status.cluster, addr
                    polls.cancel()

        polls = Tasks()
        try:
            for addr in self._addrs:
                polls.start(poll(addr))
            await polls.wait()
        finally:
            polls.cancel()
        if self.cluster:
            return
        if len(owned) == 1 and not refusals:
            # A server that knows few of the addresses is probably a stranger, unless TLS vouches for it.
            ((cluster, addrs),) = owned.items()
            if 2 * len(addrs) == len(seeds) or self._access.tls or not servers_heard:
                self.cluster = cluster
                return
        if owned:
            raise WrongClusterError(f"set DRIFTPROOF_EXPECT_CLUSTER, since the addresses lead to {owned}")
        if refusals:
            raise refusals[0]
        self._reload_ca()
        await asyncio.sleep(0.2)

    def _learn(self, status: pb.ClusterStatus) -> None:
        """Prefer the gateways, which are there to spare the servers. The given addresses stay as a last resort."""
        if not self._discover:
            return
        gateways, servers = list(status.gateways), [m.member.door_addr for m in status.members]
        random.shuffle(gateways)
        random.shuffle(servers)
        addrs = [a for a in dict.fromkeys(gateways + servers + self._access.addrs) if not self._access.objection(a)]
        if set(addrs) != set(self._addrs):
            self._addrs = addrs
            if self._current not in gateways and addrs[0] in gateways:
                self._current = addrs[0]

    async def _keep_learning(self) -> None:
        while True:
            await asyncio.sleep(_DISCOVER_EVERY * random.uniform(0.5, 1))
            with contextlib.suppress(DriftproofError):  # the program's own calls will report it
                self._learn(await self.call("Status", pb.StatusRequest(), pb.ClusterStatus))

    async def close(self) -> None:
        self._closed = True
        self._tasks.cancel()
        for door in (*self._opened.values(), *self._retired):
            await door.control.close()
            await door.bulk.close()


class AppendStream:
    def __init__(self, doors: Doors, door: Door, call: Any) -> None:
        self._doors, self._door, self._call = doors, door, call

    async def send(self, request: pb.AppendManyRequest) -> None:
        with contextlib.suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):  # receive says why
            await self._call.write(request.SerializeToString())

    async def receive(self, patience: float) -> pb.AppendManyResponse:
        try:
            async with asyncio.timeout(patience):
                data = await self._call.read()
        except grpc.aio.AioRpcError as error:
            raise self._doors.verdict(self._door, error) from None
        except TimeoutError:
            raise NoAnswerError(f"appends had no answer for {patience:g} s") from None
        if not isinstance(data, bytes):
            raise NoAnswerError("the door ended the stream")
        return pb.AppendManyResponse.FromString(data)

    def close(self) -> None:
        self._call.cancel()
