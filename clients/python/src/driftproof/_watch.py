"""Keeps the client at a door that works.

A late answer causes no resend and no dial, only a probe of the present door. The client looks for another if the
probe goes unanswered, if the door has no leader, or if it is stuck. It moves only once another door has answered,
and only the move makes it send its requests again. journal/doors-in-other-languages.md has the reasons.
"""

import asyncio
import contextlib
import random
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from ._directory import Directory
from ._door import Door, Health
from ._errors import ClosedError
from ._gate import Gate
from ._tasks import Signal, Tasks, log, now, wait_up_to

_LEAST_PATIENCE, _MOST_PATIENCE = 0.5, 4.5
_SLOWNESS_HALF_LIFE = 2.0  # only quicker answers wear it down, and never time alone
_STUCK_AFTER = 2.0  # besides the patience, for a kind of call that keeps failing
_HANDSHAKE_LIMIT = 10.0
_LONGEST_ROUND_PAUSE, _LONGEST_LEADER_PAUSE = 1.0, 4.0
_WARN_AFTER = 5.0
_LONGEST_SYN_GAP = 4.0  # within the limit on a handshake, TCP repeats its first packet at least this often
_SHORTEST_PACE = 0.5


class Watch:
    def __init__(self, directory: Directory, lease: float) -> None:
        self.obstacle = "none has answered"
        self._directory, self._lease, self._gate = directory, lease, Gate()
        self._tasks, self._closing, self._closed = Tasks(), Tasks(), False
        self._changed, self._failure = Signal(), Signal()
        self._slowness = self._slow_at = 0.0
        self._door: Door | None = None
        self._running: dict[str, asyncio.Task[None]] = {}  # at most one of each kind, until the door is left
        self._reset()

    def _reset(self) -> None:
        for task in self._running.values():
            task.cancel()
        self._running.clear()
        self._health = Health.WELL  # as of the last probe
        self._silent = self._cut_off = False
        self._overdue, self._unexplained = 0, False  # calls that are late; a call has failed since the last probe
        self._failing: dict[str, float] = {}  # the kinds of call whose last try failed, and since when
        self._stuck: set[str] = set()

    def open(self, addr: str) -> Door:
        return Door(addr, self._directory, self._closing)

    def adopt(self, door: Door) -> None:
        if self._door:
            log.debug("moved from the door %s to %s", self._door.addr, door.addr)
            self._door.leave()
        self._door = door
        self._reset()
        self._changed.fire()

    async def door(self) -> Door:
        """Return the door to call. If it is dead, that waits for another."""
        while not self._closed and self._health is Health.DEAD:
            await self._changed.wait()
        if self._closed:
            raise ClosedError("the client is closed")
        self._door = self._door or self.open(random.choice(self._directory.access.addrs))
        return self._door

    @property
    def patience(self) -> float:
        """The seconds after which an answer is late. They grow with the slowest recent answer."""
        return min(_LEAST_PATIENCE + 3 * self._slowness, _MOST_PATIENCE, self._lease / 4)

    def _note_delay(self, seconds: float) -> None:
        faded = self._slowness * 0.5 ** ((now() - self._slow_at) / _SLOWNESS_HALF_LIFE)
        self._slowness, self._slow_at = max(min(seconds, _MOST_PATIENCE), faded), now()

    @contextlib.contextmanager
    def expecting(self, door: Door, wait: float = 0) -> Iterator[None]:
        """Surround the wait for an answer, which the service was asked to hold back for up to `wait` seconds."""
        began, late = now(), False

        def on_time_out() -> None:
            nonlocal late
            if late := door is self._door:
                self._overdue += 1
                self._start("examine", self._examine, door)

        timer = asyncio.get_running_loop().call_later(wait + self.patience, on_time_out)
        try:
            yield
            if door is self._door and not wait:
                self._note_delay(now() - began)
        finally:
            timer.cancel()
            self._overdue -= late and door is self._door

    def succeeded(self, door: Door, kind: str) -> None:
        if door is not self._door:
            return
        self._failing.pop(kind, None)
        if kind in self._stuck or self._silent:
            self._stuck.discard(kind)
            self._silent = False
            self._reconsider(door)
        if door.leave_within:
            self._start("leave slow", self._leave_slow, door)

    def failed(self, door: Door, kind: str, began: float) -> None:
        """Note that a try which began at that time got no verdict."""
        if door is not self._door or self._health is Health.DEAD:
            return
        self._unexplained = True
        self._failure.fire()
        self._start("examine", self._examine, door)
        if now() - self._failing.setdefault(kind, began) > _STUCK_AFTER + self.patience:
            self.stuck(door, kind)

    def stuck(self, door: Door, kind: str) -> None:
        """Look for another door until this kind of call succeeds, though the door may claim to be well."""
        if door is self._door:
            self._stuck.add(kind)
            self._reconsider(door)

    def _start(self, kind: str, work: Callable[[Door], Coroutine[Any, Any, None]], door: Door) -> None:
        if not self._closed and (kind not in self._running or self._running[kind].done()):
            self._running[kind] = self._tasks.start(work(door))

    async def _examine(self, door: Door) -> None:
        leaderless_at: float | None = None
        while self._overdue or self._unexplained or self._health is Health.LEADERLESS:
            health = await self._probe(door)
            if health is Health.LEADERLESS:
                leaderless_at = leaderless_at or now()
            elif health is Health.DEAD:
                door.leave()  # or gRPC would keep dialling it, past the gate
                if "search" not in self._running:
                    self._gate.lost()
            elif leaderless_at:  # the outage explains what has failed so far
                leaderless_at = None
                self._failing.clear()
                self._stuck.clear()
            # An election is sat out.
            self._cut_off = leaderless_at is not None and now() - leaderless_at >= _LEAST_PATIENCE / 2
            self._health, self._silent, self._unexplained = health, False, False
            self._reconsider(door)
            if health is Health.DEAD:
                return
            await wait_up_to(
                min(self.patience, _LONGEST_ROUND_PAUSE) if leaderless_at else self.patience, self._failure
            )

    async def _probe(self, door: Door) -> Health:
        """While the probe is unanswered, the door counts as silent whenever it answers nothing else either."""
        began, probe = now(), asyncio.create_task(door.probe())
        try:
            while True:
                answers = door.answers
                await asyncio.wait([probe], timeout=self.patience)
                if probe.done():
                    break
                self._silent = door.answers == answers
                self._reconsider(door)
        finally:
            probe.cancel()
        if probe.result() is not Health.DEAD:
            self._note_delay(now() - began)
        return probe.result()

    @property
    def _lost(self) -> bool:
        return self._silent or self._health is Health.DEAD

    @property
    def _urgent(self) -> bool:
        """Whether the present door renews no session."""
        return self._lost or self._cut_off or "Renew" in self._stuck

    def _reconsider(self, door: Door) -> None:
        if self._urgent:
            self._start("vigil", self._keep_vigil, door)
        elif vigil := self._running.pop("vigil", None):
            vigil.cancel()
        if self._lost or self._cut_off or self._stuck:
            self._start("search", self._search, door)
        elif search := self._running.pop("search", None):
            search.cancel()

    async def _search(self, leaving: Door) -> None:
        """Start one attempt after another, as the gate allows. An earlier one that is slow can still win."""
        self.obstacle = f"{leaving.addr}: {leaving.obstacle}"
        attempts: dict[str, asyncio.Task[None]] = {}
        warning = asyncio.get_running_loop().call_later(_WARN_AFTER, self._warn)
        pause = 0.05
        try:
            while True:
                addrs = self._directory.round(leaving.addr)
                if self._lost or not addrs:  # it may be a load balancer's, or its node may have restarted
                    addrs.append(leaving.addr)
                for addr in addrs:
                    if addr not in attempts or attempts[addr].done():
                        entered = await self._gate.enter()
                        attempts[addr] = self._tasks.start(self._attempt(leaving, addr, entered, by_choice=False))
                await asyncio.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, _LONGEST_ROUND_PAUSE, self._lease / 6)
        finally:
            warning.cancel()
            for attempt in attempts.values():
                attempt.cancel()

    async def _keep_vigil(self, leaving: Door) -> None:
        """Try each server, and one other door, once in half a lease, whatever the gate says.

        This client renews over its connection alone, and service time runs again as soon as an outage ends. The gate
        may then stay shut for longer than a session has left. Only an attempt that has ended is followed by another.
        """
        pace = max(self._lease / 2, _SHORTEST_PACE)
        limit = _HANDSHAKE_LIMIT if pace >= _LONGEST_SYN_GAP else pace

        async def stand(addr: str, wait: float, every: float) -> None:
            while True:
                await asyncio.sleep(wait)
                began = now()
                if addr != leaving.addr or self._lost:
                    await self._attempt(leaving, addr, began, by_choice=False, limit=limit)
                wait = began + every * random.uniform(0.875, 1) - now()

        await asyncio.sleep(self._lease / 6)  # no session is at stake yet, and most often the search finds a door
        servers, others = self._directory.vigil()
        step, stands = pace / (len(servers) + 2), Tasks()
        try:
            for i, addr in enumerate(servers):
                stands.start(stand(addr, (i + 1 + random.random()) * step, pace))
            for i, addr in enumerate(others):
                stands.start(stand(addr, (i + 1) * pace - random.random() * step, len(others) * pace))
            await stands.wait()
        finally:
            stands.cancel()

    def _warn(self) -> None:
        log.warning("no door answers, and the client keeps trying: %s", self.obstacle)

    async def _attempt(
        self, leaving: Door, addr: str, entered: float, by_choice: bool, limit: float = _HANDSHAKE_LIMIT
    ) -> None:
        """Dial a door, and move there if it is better. One that has no leader is asked again on the same connection."""
        door, pause = self.open(addr), _LEAST_PATIENCE
        try:
            while True:
                async with asyncio.timeout(limit):
                    health = await door.probe()
                if health is not Health.LEADERLESS or by_choice or self._lost:
                    break
                await asyncio.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, _LONGEST_LEADER_PAUSE, self._lease / 2)
            if health is Health.DEAD:
                self.obstacle = f"{addr}: {door.obstacle}"
                self._gate.refused(entered)
            elif leaving is self._door and (not by_choice or (health is Health.WELL and not door.leave_within)):
                self._gate.welcomed(entered)
                self.adopt(door)
        except TimeoutError:
            self.obstacle = f"{addr}: no answer within {limit:g} s"
        finally:
            if door is not self._door:
                door.leave()

    async def _try_another(self, leaving: Door) -> None:
        if addrs := self._directory.round(leaving.addr):
            await self._attempt(leaving, addrs[0], await self._gate.enter(), by_choice=True)

    async def _leave_slow(self, door: Door) -> None:
        """The leader has found the door much slower than the others. Its clients spread their moves as it asks."""
        await asyncio.sleep(random.uniform(0, door.leave_within))
        if door.leave_within:
            await self._try_another(door)

    async def prefer_gateway(self) -> None:
        door, gateways = await self.door(), self._directory.gateways
        if gateways and door.addr not in gateways:
            self._start("to a gateway", self._try_another, door)
            await wait_up_to(self.patience, door.left)

    async def close(self) -> None:
        self._closed = True
        self._changed.fire()
        self._tasks.cancel()
        await self._tasks.wait()
        if self._door:
            self._door.leave()
            self._door = None
        await asyncio.sleep(0)  # lets the calls end, which closes their connections
        await self._closing.wait()
