"""Says for how long a session's leases are held."""

from collections.abc import Callable
from typing import NamedTuple

from ._tasks import Signal


class Sending(NamedTuple):
    """When an open or a renewal was sent."""

    at: float
    steps: int


class Term:
    """Counts each confirmation from when its request was sent, since a reply can be delayed for any time."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self.lapsed = Signal()  # the deadline was found to have passed
        self._clock = clock
        self.now = self._deadline = clock()
        self._steps, self._suspended = 0, True
        self.extensions = 0  # confirmations that came in time to be of use

    def remaining(self) -> float:
        """Read the clock into `now`, and return the seconds left."""
        now = self._clock()
        if now < self.now:  # after a backward step, nothing says how much time has really passed
            self._steps += 1
            self._deadline = now
        self.now = now
        if now < self._deadline:
            return self._deadline - now
        if not self._suspended:
            self._suspended = True
            self.lapsed.fire()
        return 0.0

    def sending(self) -> Sending:
        self.remaining()
        return Sending(self.now, self._steps)

    def confirm(self, sent: Sending, hold: float) -> None:
        self.remaining()
        if sent.steps == self._steps:
            self._deadline = max(self._deadline, sent.at + hold)
            self._suspended = self._deadline <= self.now
            self.extensions += not self._suspended
