"""Decides when a session's renewals say that it is flushing, which gives its recalls another lease time."""

from dataclasses import dataclass

from ._lease import Lease
from ._tasks import now

_LONGEST_FLUSH = 5  # in lease times, after which the service waits no longer


@dataclass
class _Recall:
    at: float
    free: float  # the last time that the lease was held up, or else `at`
    calls: int  # how many the lease had taken at the last renewal


class Recalls:
    """The recalls that the service has offered to extend.

    A lease is held up while it is being released, or while an append from before the last renewal is unanswered, since
    its handler may be waiting for that. The extension is for all of the session's recalls, so none is asked for while
    one of them has gone unheeded for a lease time. Nor is one asked for a set that refuses appends.
    """

    def __init__(self, duration: float) -> None:
        self._duration = duration
        self._open: dict[Lease, _Recall] = {}

    def add(self, lease: Lease) -> None:
        self._open[lease] = _Recall(now(), now(), lease._calls)

    def discard(self, lease: Lease) -> None:
        self._open.pop(lease, None)

    def flushing(self) -> bool:
        """Call this once for each renewal."""
        flushing, unheeded, at = False, False, now()
        for lease, recall in self._open.items():
            outbox, waited = lease._outbox, at - recall.at
            if lease._refusal or outbox.confirmed < min(recall.calls, lease._calls):
                recall.free = at
                flushing |= not outbox.parked
            recall.calls = lease._calls
            unheeded |= at - recall.free >= self._duration or waited >= _LONGEST_FLUSH * self._duration
        return flushing and not unheeded
