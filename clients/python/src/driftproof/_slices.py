"""Shares the event loop between the program and the client. journal/handlers-take-turns.md has the reasons."""

import asyncio
from collections import deque
from time import monotonic
from weakref import WeakKeyDictionary

_SLICE = 0.002
_STRIDE = 0.0001  # while others wait, a caller goes on for only so long
_LATE = 0.05  # after a step or a wait for a renewal that is longer, the client's own work catches up
_IDLE_TURNS = 8  # in so many turns of the event loop, a renewal that is due has begun


class Slice:
    """The program's code runs for a slice, and then timers and sockets have their turn, however many tasks are busy."""

    def __init__(self) -> None:
        self.end = 0.0  # of the running caller's time, or 0 if no slice has begun in this turn of the event loop
        self.used_up = 0  # how often a caller has been told to give way
        self.renewals: list[float] = []  # when those that are on their way began
        self._slice_end = 0.0
        self._waiting: deque[asyncio.Future[None]] = deque()
        self._too_late: list[asyncio.Future[None]] = []  # they were woken, found the slice over, and keep their places
        self._passed = 0  # of those that were woken last
        self._turning = False

    def is_over(self) -> bool:
        """Say whether the caller should give way."""
        now = monotonic()
        if not self.end:
            self._begin(now)
        self.used_up += now >= self.end
        return now >= self.end

    async def give_way(self) -> None:
        """Wait for the caller's turn."""
        line: deque[asyncio.Future[None]] | list[asyncio.Future[None]] = self._waiting
        while True:
            line.append(woken := asyncio.get_running_loop().create_future())
            self._turn_soon()
            await woken
            now = monotonic()
            if not self._passed:  # even if others have used the slice, or they could starve those who wait
                self._begin(now)
            if now < self._slice_end:
                self._passed += 1
                self.end = now + _STRIDE if self._waiting or self._passed > 1 else self._slice_end
                return
            line = self._too_late

    async def give_way_if_over(self) -> None:
        if self.is_over():
            await self.give_way()

    def _begin(self, now: float) -> None:
        self.end = self._slice_end = now + _SLICE
        self._turn_soon()

    def _turn_soon(self) -> None:
        if not self._turning:
            self._turning = True
            asyncio.get_running_loop().call_soon(self._turn)

    def _turn(self) -> None:
        now = monotonic()
        over = now - self._slice_end if self.end else 0.0
        if over > _LATE or (over > 0 and self.renewals and now - self.renewals[0] > _LATE):
            self._rest(_IDLE_TURNS, now + max(over / 2, _SLICE))
        else:
            self._wake()

    def _rest(self, turns: int, until: float) -> None:
        """Keep all callers waiting. A renewal needs several turns, each of which could cost a long step.

        Its answer may also be behind many others, for each of which gRPC's thread needs the interpreter's lock.
        """
        if turns:
            asyncio.get_running_loop().call_soon(self._rest, turns - 1, until)
        elif self.renewals and monotonic() < until:
            asyncio.get_running_loop().call_later(_SLICE, self._rest, 0, until)
        else:
            self._wake()

    def _wake(self) -> None:
        """Wake twice as many as fitted into the last slice. They run before this does again."""
        self._waiting.extendleft(reversed(self._too_late))
        self._too_late.clear()
        most, woken = max(2 * self._passed, 8), 0
        self.end, self._passed, self._turning = 0.0, 0, False
        while self._waiting and woken < most:
            if not (waiter := self._waiting.popleft()).done():
                waiter.set_result(None)
                woken += 1
        if woken:
            self._turn_soon()


_slices: WeakKeyDictionary[asyncio.AbstractEventLoop, Slice] = WeakKeyDictionary()


def loops_slice() -> Slice:
    """Return the one that all sessions, producers and reads on the running event loop share."""
    loop = asyncio.get_running_loop()
    return _slices.get(loop) or _slices.setdefault(loop, Slice())
