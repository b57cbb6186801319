"""Calls one cluster, at whichever of its doors works."""

import asyncio
import contextlib
import random
from typing import TypeVar

from google.protobuf.message import Message

from ._directory import Directory
from ._door import SERVICE, Door, PostponedError
from ._errors import DriftproofError, NoAnswerError, UnavailableError, WrongClusterError
from ._inquiry import Inquiry
from ._settings import Access
from ._tasks import Tasks, log, now
from ._watch import Watch
from .v1 import driftproof_pb2 as pb

POLL_MS = 3000
FIRST_PAUSE, LONGEST_PAUSE = 0.01, 0.5  # between the tries of a call that fails
_IDENTIFY_LIMIT, _LONGEST_IDENTIFY_PAUSE = 10.0, 2.0
_LONGEST_POSTPONEMENT = 3.0  # a call then asks again, since an operator can shorten the wait
_DISCOVER_EVERY = 30.0
# More at once would keep the renewals from the event loop. Those that wait for news do not count.
_READS, _MOST_READS = ("Read", "Feed", "Describe"), 1024
_MOST_WAITING = 3000  # of the reads that wait for new events; a door takes 4,096 calls on a connection
_DOORS = pb.StatusRequest(doors_only=True)

Reply = TypeVar("Reply", bound=Message)


class Doors:
    def __init__(self, access: Access, discover: bool, lease: float) -> None:
        self._directory, self._tasks = Directory(access, discover, lease), Tasks()
        self.watch = Watch(self._directory, lease)
        self._reads, self._waiting = asyncio.Semaphore(_MOST_READS), asyncio.Semaphore(_MOST_WAITING)
        self.narrow = False  # a session was given up, and no large request has been answered since

    @property
    def cluster(self) -> str:
        return self._directory.cluster

    @property
    def version(self) -> int:
        return self._directory.version

    async def ask(
        self, door: Door, name: str, request: Message, wait_ms: int = 0, outlast: float | None = None
    ) -> bytes:
        """Send one copy of a request to one door, and tell the watch how that went."""
        began, wait = now(), wait_ms / 1000
        try:
            with self.watch.expecting(door, wait):
                if isinstance(request, pb.RenewRequest) and outlast and door.frames.takes_renewal:
                    reply = await door.frames.renew(request, outlast)
                else:
                    bulk = name in ("Read", "Feed", "Publish")
                    reply = await door.ask(SERVICE + name, request.SerializeToString(), bulk=bulk, outlast=outlast)
        except NoAnswerError:
            self.watch.failed(door, name, min(began + wait, now()))
            raise
        self.watch.succeeded(door, name)
        return reply

    async def call(self, name: str, request: Message, reply: type[Reply], wait_ms: int = 0) -> Reply:
        """Send a request, unchanged, until it is answered. Every call is safe to repeat."""
        pause, told = FIRST_PAUSE, False
        turns = self._waiting if wait_ms else self._reads
        while True:
            try:
                async with turns if name in _READS else contextlib.nullcontext():
                    return reply.FromString(await self.ask(await self.watch.door(), name, request, wait_ms))
            except NoAnswerError:
                pass
            except PostponedError as why:
                if not told:
                    log.warning("waiting for a session: %s", why)
                pause, told = LONGEST_PAUSE, True
                await asyncio.sleep(min(why.seconds, _LONGEST_POSTPONEMENT))
            await asyncio.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, LONGEST_PAUSE)

    async def await_wide_path(self) -> None:
        """Keep a worker from being dealt shards whose events it could not store."""
        while self.narrow:
            door, began = await self.watch.door(), now()
            try:
                with self.watch.expecting(door):
                    await door.probe_wide()
                self.narrow = False
            except NoAnswerError:
                self.watch.failed(door, "wide probe", began)
                await asyncio.sleep(LONGEST_PAUSE)
            else:
                self.watch.succeeded(door, "wide probe")

    async def connect(self, patience: float) -> None:
        try:
            async with asyncio.timeout(patience):
                if self._directory.access.tls:
                    await self._inquire()
                pause = 0.2
                while not self.cluster and not await self._identify():
                    await asyncio.sleep(random.uniform(pause / 2, pause))
                    pause = min(2 * pause, _LONGEST_IDENTIFY_PAUSE)
                await self._learn()
                await self.watch.improve(first=True)
        except TimeoutError:
            raise UnavailableError(f"no door answered within {patience:g} s: {self.watch.obstacle}") from None
        self._tasks.start(self._keep_learning())

    async def _inquire(self) -> None:
        inquiry = Inquiry(self._directory)
        await inquiry.run(self._note_obstacle)
        if self._directory.discover and (bulletin := inquiry.about(self.cluster)):
            self._directory.learn_from(bulletin)
        await self.watch.begin(inquiry.unanswered)

    def _note_obstacle(self, obstacle: str) -> None:
        self.watch.obstacle = obstacle

    async def _identify(self) -> bool:
        """Find the cluster that the addresses mean, if enough of them answer. Another may have taken one of them."""
        directory, polls = self._directory, Tasks()
        seeds = set(directory.access.addrs)
        owned: dict[str, set[str]] = {}
        refusals: list[DriftproofError] = []
        servers_heard: list[str] = []

        async def poll(addr: str) -> None:
            door, adopted = self.watch.open(addr), False
            try:
                reply = await door.ask(SERVICE + "Status", _DOORS.SerializeToString(), outlast=_IDENTIFY_LIMIT)
            except NoAnswerError as error:
                self.watch.obstacle = f"{addr}: {error}"
            except DriftproofError as refusal:
                refusals.append(refusal)
            else:
                status = pb.ClusterStatus.FromString(reply)
                servers = {m.member.door_addr for m in status.members}
                owned.setdefault(status.cluster, set()).update({addr, *servers, *status.gateways} & seeds)
                servers_heard.extend({addr} & servers)
                if adopted := not self.cluster and 2 * len(owned[status.cluster]) > len(seeds):
                    directory.cluster = status.cluster
                    self.watch.adopt(door)
                    polls.cancel()
            finally:
                if not adopted:
                    door.leave()

        try:
            for addr in random.sample(sorted(seeds), len(seeds)):
                polls.start(poll(addr))
            await polls.wait()
        finally:
            polls.cancel()
        if not self.cluster and len(owned) == 1 and not refusals:
            # A server that knows few of the addresses is probably a stranger, unless TLS proves who it is.
            ((cluster, addrs),) = owned.items()
            if 2 * len(addrs) == len(seeds) or directory.access.tls or not servers_heard:
                directory.cluster = cluster
        if self.cluster:
            return True
        if owned:
            raise WrongClusterError(f"set DRIFTPROOF_EXPECT_CLUSTER, since the addresses lead to {owned}")
        if refusals:
            raise refusals[0]
        return False

    async def _learn(self) -> None:
        self._directory.learn(await self.call("Status", _DOORS, pb.ClusterStatus))

    async def _keep_learning(self) -> None:
        while True:
            await asyncio.sleep(_DISCOVER_EVERY * random.uniform(0.5, 1))
            with contextlib.suppress(DriftproofError):  # the program's own calls will report it
                if self._directory.discover or self._directory.access.tls:
                    await self._learn()
                await self.watch.improve()

    async def close(self) -> None:
        self._tasks.cancel()
        await self.watch.close()
        self._directory.revoked.close()
