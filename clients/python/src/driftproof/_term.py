"""Says for how long a session's leases are held."""

import asyncio
import contextlib
import threading
from collections.abc import Callable
from typing import NamedTuple

from ._tasks import Signal


class Sending(NamedTuple):
    """When an open or a renewal was sent."""

    at: float
    steps: int


class Term:
    """Counts each confirmation from when its request was sent, since a reply can be delayed for any time.

    Any thread may call `remaining`. Readings take turns, or one that was overtaken would look like a backward step.
    """

    def __init__(self, clock: Callable[[], float]) -> None:
        self.renew_now = Signal()  # the deadline was found to have passed, or the service has called the roll
        self._clock, self._loop = clock, asyncio.get_running_loop()
        self._lock = threading.RLock()
        self._now = self._deadline = clock()
        self._steps, self._suspended = 0, True
        self.extensions = 0  # confirmations that came in time to be of use

    def remaining(self) -> float:
        """Read the clock, and return the seconds left."""
        with self._lock:
            last, now = self._now, self._clock()  # in this order, since a signal's handler may read in between
            if now < last:  # after a backward step, nothing says how much time has really passed
                self._steps += 1
                self._deadline = now
            self._now = now
            if now < self._deadline:
                return self._deadline - now
            if not self._suspended:
                self._suspended = True
                with contextlib.suppress(RuntimeError):  # the loop is closed
                    self._loop.call_soon_threadsafe(self.renew_now.fire)
            return 0.0

    def sending(self) -> Sending:
        with self._lock:
            self.remaining()
            return Sending(self._now, self._steps)

    def confirm(self, sent: Sending, hold: float) -> None:
        with self._lock:
            self.remaining()
            if sent.steps == self._steps:
                self._deadline = max(self._deadline, sent.at + hold)
                self._suspended = self._deadline <= self._now
                self.extensions += not self._suspended
