"""Spaces out a client's new connections, so that a fleet's handshakes cannot swamp the doors that are left."""

import random

from ._tasks import Signal, now, wait_up_to

_SHORTEST_SHUT, _LONGEST_SHUT = 0.5, 16.0
_FADES = 1.0  # the gap halves each time that the gate stands open for as long as the gap, and at least this long
_TRIPS_TO_WAIT = 8


class Gate:
    """Each dial shuts the gate for a gap, which doubles. The rule is that of the Go client."""

    def __init__(self) -> None:
        self._gap = self._shut_at = self._until = 0.0
        self._shortened = Signal()

    async def enter(self) -> float:
        """Wait until a dial may start, and return the time."""
        while (early := self._until - now()) > 0:
            await wait_up_to(early, self._shortened)
        self._fade()
        # From calm the first two gaps are alike, since whatever silenced one door may have silenced another.
        self._gap = min(max(2 * self._gap, _SHORTEST_SHUT / 2), _LONGEST_SHUT)
        self._shut_at = now()
        self._until = self._shut_at + max(self._gap, _SHORTEST_SHUT) * random.uniform(0.75, 1)
        return self._shut_at

    def _fade(self) -> None:
        open_for = now() - self._until
        while self._gap >= _SHORTEST_SHUT / 4 and (open_for := open_for - max(self._gap, _FADES)) >= 0:
            self._gap /= 2

    def welcomed(self, entered: float) -> None:
        """A door that answers promptly has time to spare. Some of the gap stays, to keep clients from trading doors."""
        self._gap = min(self._gap, max(_TRIPS_TO_WAIT * (now() - entered), 2 * _SHORTEST_SHUT))
        self._until = min(self._until, now() + max(self._gap, _SHORTEST_SHUT))

    def refused(self, entered: float) -> None:
        """Take back the latest dial if it failed at once, which costs a door next to nothing."""
        if entered == self._shut_at and now() - entered < _SHORTEST_SHUT / 2:
            self._open(self._gap / 2)

    def lost(self) -> None:
        """The connection has ended. All of that door's clients dial now, so the next door gets longer to answer."""
        self._fade()
        self._open(max(self._gap / 2, _SHORTEST_SHUT / 2))

    def _open(self, gap: float) -> None:
        self._gap, self._until = gap, now()
        self._shortened.fire()
