"""Spaces out a client's dials, so that a fleet's handshakes cannot swamp the doors that are left."""

import random
from collections.abc import Callable

from ._tasks import Signal, now, wait_up_to

FIRST_BACKOFF, LONGEST_BACKOFF = 0.25, 16.0


class Backoff:
    """Each dial triples the pause before the next, unless it ends at once. The rule is that of the Go client."""

    def __init__(self) -> None:
        self._pause = self._dialled_at = 0.0
        self._due = True
        self._shortened = Signal()

    async def wait(self, most: Callable[[], float]) -> float:
        """Wait until a dial may start, and return the time."""
        if self._calm:
            self._pause = 0
        share = random.uniform(0.75, 1)
        while not self._due and (early := self._dialled_at + min(share * self._pause, most()) - now()) > 0:
            await wait_up_to(min(early, FIRST_BACKOFF), self._shortened)
        self._pause = min(max(3 * self._pause, FIRST_BACKOFF), LONGEST_BACKOFF)
        self._dialled_at, self._due = now(), False
        return self._dialled_at

    @property
    def _calm(self) -> bool:
        return now() - self._dialled_at > 2 * self._pause + 2

    def lost(self) -> None:
        """The connection has ended. All of that door's clients may dial now, so the next door gets longer to answer."""
        if self._calm or self._pause < 2 * FIRST_BACKOFF:
            self._pause, self._dialled_at, self._due = 2 * FIRST_BACKOFF, now(), True

    def ended(self, dialled_at: float) -> None:
        """Take back the latest dial if it was answered or refused at once. Such a door has time to spare."""
        if dialled_at == self._dialled_at and now() - dialled_at < FIRST_BACKOFF:
            self._pause, self._due = self._pause / 3, True
            self._shortened.fire()
