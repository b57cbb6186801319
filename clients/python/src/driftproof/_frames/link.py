"""The pause that a client in a crowd keeps for its own link, since a door sees only a queue that most clients share."""

import math

from .flow import HORIZON, SHORT_QUEUE, Credit

_TIMEOUT = 0.2  # a trip that is so much longer than the shortest has met a loss
_LONGEST_PAUSE = 0.5
_GAIN = 4  # a queue with no loss widens the pause only to so many times its length
_NARROWING = 24  # each trip in a row with no queue takes one more such part of its time off the pause
_CREEP = 1000  # the distance may grow by one such part of the time that passes
_HOT = 256 << 10  # a sender with so much credit has large packets, which TCP slows


class Link:
    """Judges one trip in each round, as the Go package internal/pace does."""

    def __init__(self) -> None:
        self._pause = self._queued = 0.0
        self._distance, self._judged_at, self._clear = math.inf, -math.inf, 0

    def paced(self, credit: Credit, held: float, sent_at: float, now: float) -> Credit:
        """Return an answer's credit with the longer of the two pauses. Only a crowd's door says how long it held it."""
        if sent_at - self._judged_at >= HORIZON + self._pause:
            self._pause = 0
        if held and sent_at >= self._judged_at:
            self._judge(max(now - sent_at - held, 0), now)
        if not held or credit.cost >= _HOT:
            self._pause = 0
        return credit._replace(pause=self._pause) if self._pause > credit.pause else credit

    def _judge(self, trip: float, now: float) -> None:
        passed, pause = min(now - self._judged_at, HORIZON), self._pause
        self._distance = min(self._distance + passed / _CREEP, trip)
        queued = trip - self._distance
        excess = min(queued, self._queued) - SHORT_QUEUE
        if queued >= _TIMEOUT:
            pause, self._clear = 2 * max(pause, SHORT_QUEUE), 0
        elif excess > 0:
            pause, self._clear = max(pause, min(pause + excess, _GAIN * excess)), 0
        elif queued < SHORT_QUEUE:
            self._clear = min(self._clear + 1, _NARROWING)
            pause = max(pause - passed * self._clear / _NARROWING, 0)
        self._pause, self._queued, self._judged_at = min(pause, _LONGEST_PAUSE), queued, now
