"""Notices a network that carries renewals and not appends, as one does that drops full packets."""

from ._tasks import log, now

_DOUBT_AFTER = 5.0  # longer than a change of door takes
_LONGEST = 10.0  # or three leases, if that is more
ADVICE = "renewals are confirmed, but no connection carries appends: check the network's MTU"


class Path:
    """Times one pipeline's want of a connection. Only time in which renewals are confirmed counts.

    An append that waits could mean a slow service. So once streams keep failing, a large probe goes in their place.
    """

    def __init__(self, lease: float) -> None:
        self._lease = lease
        self.worked()

    def worked(self) -> None:
        self.in_doubt = False
        self._silent_since: float | None = None
        self._broken_for = self._counted_at = 0.0

    def failed(self, waiting_since: float) -> None:
        if not self.in_doubt:
            self._silent_since, self._counted_at = self._silent_since or waiting_since, now()
            self.in_doubt = now() - self._silent_since >= _DOUBT_AFTER

    def renewed(self) -> bool:
        """Take a confirmation, and say whether the shards must go to a worker that can store their events."""
        if not self.in_doubt:
            return False
        before, last, self._counted_at = self._broken_for, self._counted_at, now()
        self._broken_for += min(self._counted_at - last, self._lease / 2)
        if before < self._lease <= self._broken_for:
            log.warning(ADVICE)
        return self._broken_for >= max(_LONGEST, 3 * self._lease)
