"""Keeps the client at a door that works.

A late answer causes no resend and no dial, only a probe of the present door. If that fails, the standby is probed, and
the client moves once the standby has done better twice. Only if it does not does the client dial other doors. Only a
move makes it send its requests again. journal/standby-connections.md has the reasons.
"""

import asyncio
import contextlib
import itertools
import math
import random
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from ._backoff import FIRST_BACKOFF, LONGEST_BACKOFF, Backoff
from ._directory import Directory
from ._door import Door, Health
from ._errors import ClosedError
from ._ranking import Ranking
from ._tasks import Signal, Tasks, log, now, start_task, wait_up_to

_OVERDUE_AFTER, _PROBE_TIMEOUT = 0.15, 0.2
_QUICKER, _RECHECK_AFTER = 4, 0.1  # the standby must answer so many times sooner, twice, this far apart
_LEAST_PATIENCE, _MOST_PATIENCE = 0.5, 4.5
_SLOWNESS_HALF_LIFE = 2.0  # only quicker answers wear it down, and never time alone
_STUCK_AFTER = 2.0  # besides the patience, for a kind of call that keeps failing
_HANDSHAKE_LIMIT = 10.0
_LONGEST_ROUND_PAUSE, _LONGEST_LEADER_PAUSE = 1.0, 4.0
_WARN_AFTER = 5.0
_LONGEST_SYN_GAP = 4.0  # within the limit on a handshake, TCP repeats its first packet at least this often
_DOORS_BEHIND = 3  # an address that names no node is dialled as often as so many doors would be
_LEISURE = 5.0  # after a move, clients spread their further handshakes over this time
_CROSS_CHECK_MEMORY = 600.0  # for so long, one that failed doubles the time for the next


class Watch:
    def __init__(self, directory: Directory, lease: float) -> None:
        self.obstacle = "none has answered"
        self._directory, self._lease, self._ranking, self._backoff = directory, lease, Ranking(directory), Backoff()
        self._tasks, self._closing, self._closed = Tasks(), Tasks(), False
        self._changed, self._failure = Signal(), Signal()
        self._slowness = self._slow_at = 0.0
        self._failed_cross_check = 0.0, -math.inf  # the time that the latest had, and when that ran out
        self._door: Door | None = None
        self._standby: Door | None = None
        self._running: dict[str, asyncio.Task[None]] = {}  # at most one of each kind, until the door is left
        self._reset()

    def _reset(self) -> None:
        for task in self._running.values():
            task.cancel()
        self._running.clear()
        self._health = Health.WELL  # as of the last probe
        self._silent = self._cut_off = False
        self._wins = 0  # of the standby, in a row
        self._overdue, self._unexplained = 0, False  # calls that are late; a call has failed since the last probe
        self._failing: dict[str, float] = {}  # the kinds of call whose last try failed, and since when
        self._stuck: set[str] = set()

    def open(self, addr: str, standby: bool = False) -> Door:
        return Door(addr, self._directory, self._closing, standby, self.expecting)

    def adopt(self, door: Door) -> None:
        old, self._door = self._door, door
        self._reset()
        if door is self._standby:
            self._standby = None
        door.settle_after(random.uniform(0, min(_LEISURE, self._lease / 3)))
        if old:
            log.debug("moved from the door %s to %s", old.addr, door.addr)
            old.leave()
            self._start("standby", self._keep_standby_later, door)
        self._changed.fire()

    def _fail_over(self, leaving: Door, door: Door) -> None:
        self._ranking.eject(leaving.addr, for_long=bool(self._stuck))  # no probe shows whether it is still stuck
        self.adopt(door)

    async def begin(self, unanswered: list[str]) -> None:
        """Choose the first door, before any call."""
        for addr in unanswered:
            self._ranking.eject(addr)
        if first := await self._ranking.first():
            self._door = self.open(first)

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
        """The seconds after which silence is worth a handshake. They grow with the slowest recent answer."""
        return min(_LEAST_PATIENCE + 3 * self._slowness, _MOST_PATIENCE, self._lease / 4)

    def _note_delay(self, seconds: float) -> None:
        faded = self._slowness * 0.5 ** ((now() - self._slow_at) / _SLOWNESS_HALF_LIFE)
        self._slowness, self._slow_at = max(min(seconds, _MOST_PATIENCE), faded), now()

    @contextlib.contextmanager
    def expecting(self, door: Door, wait: float = 0) -> Iterator[None]:
        """Surround the wait for an answer, which the service was asked to hold back for up to `wait` seconds."""
        began, late, overdue_after = now(), False, min(_OVERDUE_AFTER + self._slowness, self.patience)

        def on_time_out() -> None:
            nonlocal late
            if late := door is self._door:
                self._overdue += 1
                self._start("examine", self._examine, door)

        timer = asyncio.get_running_loop().call_later(wait + overdue_after, on_time_out)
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
            self._running[kind] = self._tasks.start(self._persist(work, door))

    async def _persist(self, work: Callable[[Door], Coroutine[Any, Any, None]], door: Door) -> None:
        """Run a job again if it fails. Calls may be waiting for it, and nothing else would start it."""
        while True:
            try:
                return await work(door)
            except Exception:
                log.exception("the watch on the doors failed, and goes on")
            await asyncio.sleep(_LONGEST_ROUND_PAUSE)

    async def _examine(self, door: Door) -> None:
        leaderless_at: float | None = None
        began = now()
        while self._overdue or self._unexplained or self._health is Health.LEADERLESS:
            health = await self._probe(door)
            if health is Health.LEADERLESS:
                leaderless_at = leaderless_at or now()
                self._start("compare", self._compare, door)
            elif health is Health.DEAD:
                door.leave()  # or gRPC would keep dialling it, past the backoff
                self._backoff.lost()
                self._start("take over", self._take_over, door)
            elif leaderless_at:  # the outage explains what has failed so far
                leaderless_at = None
                self._failing.clear()
                self._stuck.clear()
            if health is Health.WELL:
                self._wins = 0
                self._stop("compare")
                if self._overdue and door.is_split:
                    self._start("cross-check", self._cross_check, door)
            # An election is sat out.
            self._cut_off = leaderless_at is not None and now() - leaderless_at >= _LEAST_PATIENCE
            self._health, self._silent, self._unexplained = health, False, False
            self._reconsider(door)
            if health is Health.DEAD:
                return
            pause = _PROBE_TIMEOUT + self._slowness if now() - began < _LONGEST_ROUND_PAUSE else self.patience
            await wait_up_to(min(pause, _LONGEST_ROUND_PAUSE) if leaderless_at else pause, self._failure)

    async def _probe(self, door: Door) -> Health:
        """While the probe is unanswered, the door counts as silent whenever it answers nothing else either."""
        door.separate()  # or it might wait behind events
        began, probe = now(), start_task(door.probe())
        race = self._tasks.start(self._race(door))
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
            race.cancel()
        if probe.result() is not Health.DEAD:
            self._note_delay(now() - began)
        return probe.result()

    async def _cross_check(self, door: Door) -> None:
        """Probe the connection for events, which leads to another door. On a slow link that waits behind the events."""
        last, failed_at = self._failed_cross_check
        limit = max(_STUCK_AFTER + _LEAST_PATIENCE, 2 * last if now() - failed_at < _CROSS_CHECK_MEMORY else 0)

        def give_up() -> None:
            self._failed_cross_check = limit, now()
            self.stuck(door, "cross-check")

        timer = asyncio.get_running_loop().call_later(limit, give_up)
        try:
            health = await door.probe(bulk=True)
            while health is Health.LEADERLESS:  # that door may be cut off
                await asyncio.sleep(_LEAST_PATIENCE)
                health = await door.probe(bulk=True)
            if health is Health.WELL:
                self.succeeded(door, "cross-check")
        finally:
            timer.cancel()

    async def _time_standby(self) -> float:
        """Return how long the standby takes to pass a probe, which is for ever if it fails."""
        standby, began = self._standby, now()
        health = await standby.probe() if standby else Health.DEAD
        if health is Health.DEAD and standby:
            self._discard(standby)
        return now() - began if health is Health.WELL and standby is self._standby else math.inf

    async def _race(self, door: Door) -> None:
        """Compare the standby with a door that has yet to answer a probe."""
        began, wins, pause = now(), 0, _PROBE_TIMEOUT
        while wins < 2:
            await asyncio.sleep(pause)
            took = await self._time_standby()
            wins = wins + 1 if _QUICKER * took <= now() - began else 0
            # After a slow answer an outage may just have ended, for both doors.
            pause = min(_RECHECK_AFTER + took, _LONGEST_ROUND_PAUSE)
        assert self._standby
        self._fail_over(door, self._standby)

    async def _take_over(self, door: Door) -> None:
        """Any standby that answers is better than a door that is dead."""
        if standby := self._standby:
            if await standby.probe() is Health.DEAD:
                self._discard(standby)
            else:
                self._fail_over(door, standby)

    async def _compare(self, door: Door) -> None:
        """Compare the standby with a door that has just said that it has no leader."""
        self._wins = self._wins + 1 if await self._time_standby() < math.inf else 0
        if self._wins >= 2 and self._standby:
            self._fail_over(door, self._standby)
        elif self._wins:
            asyncio.get_running_loop().call_later(_RECHECK_AFTER, self._failure.fire)

    @property
    def _lost(self) -> bool:
        return self._silent or self._health is Health.DEAD

    def _reconsider(self, door: Door) -> None:
        if self._lost or self._cut_off or self._stuck:
            self._start("search", self._search, door)
        else:
            self._stop("search")

    def _stop(self, kind: str) -> None:
        if task := self._running.pop(kind, None):
            task.cancel()

    async def _search(self, leaving: Door) -> None:
        """Start one attempt after another, as the backoff allows. An earlier one that is slow can still win."""
        self.obstacle = f"{leaving.addr}: {leaving.obstacle}"
        attempts, began, pause = Tasks(), now(), 0.05
        latest: dict[str, tuple[Door, float]] = {}
        addrs: list[str] = []

        def hurried() -> bool:
            return (self._lost or self._cut_off or "Renew" in self._stuck) and now() - began >= self._lease / 6

        def pace() -> float:
            """Service time runs again as soon as an outage ends, so a round must then fit into half a lease."""
            doors = len(addrs) if all(map(self._directory.names_a_node, addrs)) else max(len(addrs), _DOORS_BEHIND)
            return max(self._lease / 2 / doors, FIRST_BACKOFF) if hurried() else LONGEST_BACKOFF

        def under_way(door: Door, since: float) -> bool:
            keeps_pace = self._lease / 2 >= min(_LONGEST_SYN_GAP, now() - since)
            suffices = door.answers > 0 or (keeps_pace and self._directory.names_a_node(door.addr))
            return suffices and not door.left.is_set()

        warning = asyncio.get_running_loop().call_later(_WARN_AFTER, self._warn)
        try:
            if standby := self._running.get("take over"):
                await asyncio.wait([standby], timeout=_PROBE_TIMEOUT + self._slowness)
            for rounds in itertools.count():
                addrs = self._ranking.round(leaving.addr, hurried(), not rounds and self._health is Health.LEADERLESS)
                if self._lost or not addrs:  # it may be a load balancer's, or its node may have restarted
                    addrs.append(leaving.addr)
                for addr in addrs:
                    if addr not in latest or not under_way(*latest[addr]):
                        dialled_at = await self._backoff.wait(pace)
                        door = self.open(addr)
                        if addr in latest and not self._directory.names_a_node(addr):
                            door.race_with(latest[addr][0])
                        latest[addr] = door, dialled_at
                        attempts.start(self._attempt(leaving, *latest[addr]))
                await asyncio.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, _LONGEST_ROUND_PAUSE, self._lease / 6)
        finally:
            warning.cancel()
            attempts.cancel()
            await attempts.wait()

    def _warn(self) -> None:
        log.warning("no door answers, and the client keeps trying: %s", self.obstacle)

    async def _attempt(self, leaving: Door, door: Door, dialled_at: float) -> None:
        """Move to a door if it is better. One that has no leader is asked again on the same connection."""
        pause = _LEAST_PATIENCE
        self._ranking.eject(door.addr)  # so that the next round tries others
        try:
            while (health := await self._greet(door)) is Health.LEADERLESS and not self._lost:
                await asyncio.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, _LONGEST_LEADER_PAUSE, self._lease / 2)
            self._backoff.ended(dialled_at)
            if health is Health.DEAD:
                self.obstacle = f"{door.addr}: {door.obstacle}"
            elif leaving is self._door:
                self._fail_over(leaving, door)
        finally:
            if door is not self._door:
                door.leave()

    async def _greet(self, door: Door) -> Health:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HANDSHAKE_LIMIT):
                return await door.probe()
        door.obstacle = f"no answer within {_HANDSHAKE_LIMIT:g} s"
        return Health.DEAD

    def _discard(self, door: Door) -> None:
        if door is not self._door:
            self._ranking.eject(door.addr)
            if door.full_for:
                self._ranking.note_full(door.addr)
            door.leave()
        if door is self._standby:
            self._standby = None

    async def _make_standby(self, addr: str, moving: bool = False) -> bool:
        """Make a door the standby if it answers, and say whether it is fit to be moved to by choice."""
        door = self._standby if self._standby and self._standby.addr == addr else self.open(addr, standby=True)
        try:
            health = await self._greet(door)
        except asyncio.CancelledError:
            if door not in (self._standby, self._door):
                door.leave()
            raise
        if health is Health.DEAD or door.full_for == "all" or (door.full_for and not moving):
            self._discard(door)
            return False
        if self._standby and self._standby is not door:
            self._standby.leave()
        self._standby = door
        if door.leave_within:
            self._ranking.eject(addr, for_long=True)
        return health is Health.WELL and not door.leave_within

    async def _keep_standby(self, door: Door) -> None:
        """The probe also keeps the standby's door from closing an idle connection."""
        for _ in range(2):
            tiers = {a: tier for a, tier in self._ranking.tiers().items() if a != door.addr and not tier.unknown}
            if not tiers or "search" in self._running:
                return
            addr = next(iter(tiers))
            if self._standby and tiers.get(self._standby.addr) == tiers[addr]:
                addr = self._standby.addr
            if await self._make_standby(addr) or self._standby:
                return

    async def _keep_standby_later(self, door: Door) -> None:
        await asyncio.sleep(random.uniform(0, _LEISURE))
        await self._keep_standby(door)

    async def _move_to_best(self, door: Door) -> None:
        await self._ranking.measure(door.addr)
        tiers = self._ranking.tiers(door.addr)
        if door.leave_within:
            tiers.pop(door.addr, None)
        best = next((addr for addr, tier in tiers.items() if not tier.unlisted), door.addr)
        if best != door.addr and "search" not in self._running and await self._make_standby(best, moving=True):
            assert self._standby
            if door.leave_within:
                self._ranking.eject(door.addr, for_long=True)
            self.adopt(self._standby)

    async def _leave_slow(self, door: Door) -> None:
        """The leader has found the door much slower than the others. Its clients spread their moves as it asks."""
        await asyncio.sleep(random.uniform(0, door.leave_within))
        if door.leave_within:
            self._start("move", self._move_to_best, door)

    async def improve(self, first: bool = False) -> None:
        """Move to the best door, and keep the next best as the standby. It waits for neither for long."""
        door = await self.door()
        if first:
            self._ranking.settle_for(door.addr)
        elif self._slowness > _PROBE_TIMEOUT:  # a door that has slowed little by little never makes an answer overdue
            self._unexplained = True
            self._start("examine", self._examine, door)
        self._start("move", self._move_to_best, door)
        await asyncio.wait([self._running["move"]], timeout=2 * self.patience)
        self._stop("standby")
        self._start("standby", self._keep_standby, self._door or door)

    async def close(self) -> None:
        self._closed = True
        self._changed.fire()
        self._tasks.cancel()
        await self._tasks.wait()
        for door in filter(None, (self._door, self._standby)):
            door.leave()
        self._door = self._standby = None
        await asyncio.sleep(0)  # lets the calls end, which closes their connections
        await self._closing.wait()
