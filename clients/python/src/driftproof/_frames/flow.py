"""Says how much may be sent to one storage set, and when."""

from typing import NamedTuple

HORIZON = 1.5  # what a door has said no longer holds once the client has been idle for this long
SHORT_QUEUE = 0.02  # an answer is overdue once it has taken this much longer than distance explains
_LARGE_FLIGHT = 64 << 10  # behind so much, waiting for an overdue answer would only empty the pipeline
_LEAST_AFTER_REFUSAL = 0.008


class Credit(NamedTuple):
    """What a door allows in a storage set."""

    storage_set: int
    cost: int  # that may be unanswered
    mark: int  # stands for the cluster's latest erasure, or is 0
    pause: float  # after an answer


UNLIMITED = Credit(0, 32 << 20, 0, 0)  # a door holds back a stream of gRPC by itself, and never gives more


class Flow:
    """Obeys the credit and the pause of the door's latest answer, as the Go package internal/pace does."""

    def __init__(self) -> None:
        self.mark = 0  # for a batch that is sent for the first time
        self._told: Credit | None = None
        self._unanswered = 0
        self._moved_at = 0.0  # when the latest answer came, or a request was sent while none was unanswered
        self._resume_at = 0.0

    def rest(self, now: float) -> float:
        """Return what is left of the pause."""
        return max(self._resume_at - now, 0)

    def room(self, first_credit: int, distance: float, now: float) -> int:
        """Return the cost that may go now, in one write, whose last batch may pass it.

        Behind an overdue answer appends gather, since a door's word comes too late for a sudden overload. The distance
        is the time of the quickest renewal.
        """
        if not self._unanswered and now - max(self._moved_at, self._resume_at) >= HORIZON:
            self._told = None
        credit = self._told.cost if self._told else first_credit
        if not self._unanswered:
            return 0 if self._resume_at > now else max(credit, 1)
        overdue = self._unanswered < _LARGE_FLIGHT and now - self._moved_at >= 2 * distance + SHORT_QUEUE
        return 0 if overdue or (self._told and self._told.pause) else max(credit - self._unanswered, 0)

    def sent(self, cost: int, now: float) -> None:
        if not self._unanswered:
            self._moved_at = now
        self._unanswered += cost

    def answered(self, cost: int, latest: Credit, now: float) -> None:
        self._unanswered -= cost
        self._told, self.mark = latest, latest.mark
        self._moved_at, self._resume_at = now, now + latest.pause

    def after_refusal(self, now: float) -> float:
        """Return how long to wait before sending again what was refused, or 0 if no door has said."""
        return 0 if not self._told or self._told is UNLIMITED else max(self.rest(now), _LEAST_AFTER_REFUSAL)
