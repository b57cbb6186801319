"""The pause that a client in a crowd keeps for its own link, since a door sees only a queue that most clients share."""

import math

from .flow import HORIZON, SHORT_QUEUE, Credit

_TIMEOUT = 0.2  # a trip that is so much longer than the shortest has met a loss
_LONGEST_PAUSE = 0.5
_NARROWING = 24  # each trip in a row with no queue takes one more such part of its time off the pause
_TRIAL = 2 * HORIZON  # a delay that outlasts so long a time of pausing, with no loss, belongs to the route
_DOUBTED_TRIALS = 6  # in so many after one with a loss, only a steady delay does
_HOT = 256 << 10  # a sender with so much credit has large packets, which TCP slows


class Link:
    """Judges one trip in each round, as the Go package internal/pace does."""

    def __init__(self) -> None:
        self._pause = self._queued = self._jitter = 0.0
        self._tried, self._least, self._most = 0.0, math.inf, 0.0  # the present trial's length, and its trips
        self._distance, self._judged_at, self._clear, self._doubts = math.inf, -math.inf, 0, 0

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
        passed = min(now - self._judged_at, HORIZON)
        self._distance = min(self._distance, trip)
        self._tried, self._least, self._most = self._tried + passed, min(self._least, trip), max(self._most, trip)
        if self._tried >= _TRIAL and trip - self._distance - self._jitter >= SHORT_QUEUE:
            self._end_trial()
        pause, queued = self._pause, trip - self._distance - self._jitter
        excess = min(queued, self._queued) - SHORT_QUEUE
        if queued >= _TIMEOUT:
            if 0 < self._queued < _TIMEOUT:  # a queue before the loss shows that the link is full
                pause += self._queued
            pause, self._clear = 2 * max(pause, SHORT_QUEUE), 0
        elif excess > 0:
            pause, self._clear = pause + excess, 0
        elif queued < SHORT_QUEUE:
            self._clear = min(self._clear + 1, _NARROWING)
            pause = max(pause - passed * self._clear / _NARROWING, 0)
        if pause == 0 and queued < SHORT_QUEUE:
            self._begin_trial()
        self._pause, self._queued, self._judged_at = min(pause, _LONGEST_PAUSE), queued, now

    def _end_trial(self) -> None:
        spread = self._most - self._least
        if spread < (SHORT_QUEUE / 4 if self._doubts else _TIMEOUT):
            self._distance, self._jitter, self._pause, self._doubts = self._least, max(self._jitter, spread), 0, 0
        elif self._doubts:
            self._doubts -= 1
        else:
            self._jitter, self._doubts = 0, _DOUBTED_TRIALS
        self._begin_trial()

    def _begin_trial(self) -> None:
        self._tried, self._least, self._most = 0, math.inf, 0
