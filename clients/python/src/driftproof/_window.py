"""Bounds the memory of a pipeline's unanswered appends."""

from ._outbox import Outbox

_WINDOW_BYTES = 4 << 20


class Window:
    """A lease whose storage set has stopped is parked: its appends are counted apart, so that other shards go on.

    Only a refusal shows which leases a set has, so each of them could fill the window once before it is parked. Once
    parked appends fill a window of their own, a lease may therefore have more than one append pending only if it was
    answered in this epoch. Parking such a lease begins the next.
    """

    def __init__(self) -> None:
        self._size = self._parked = self._epoch = 0

    def has_room(self, outbox: Outbox) -> bool:
        return self._size < _WINDOW_BYTES and not (self._parked and self.holds_back(outbox))

    def holds_back(self, outbox: Outbox) -> bool:
        """Say whether the lease must wait for an answer of its own."""
        return self._parked >= _WINDOW_BYTES and (
            outbox.parked or (outbox.answered_in != self._epoch and outbox.pending)
        )

    def count(self, outbox: Outbox, size: int) -> None:
        if outbox.parked:
            self._parked += size
        else:
            self._size += size

    def park(self, outbox: Outbox) -> None:
        if outbox.answered_in == self._epoch:
            self._epoch += 1
        self.count(outbox, -outbox.size)
        outbox.parked = True
        self.count(outbox, outbox.size)

    def confirm(self, outbox: Outbox, made: int) -> None:
        self.count(outbox, -outbox.size)
        outbox.parked, outbox.answered_in = False, self._epoch
        outbox.confirm(made)
        self.count(outbox, outbox.size)
