"""Keeps the failures that closing the client must raise."""

from dataclasses import dataclass

from ._errors import ConflictError, DriftproofError


@dataclass(eq=False, slots=True)
class Report:
    """Whether the program has heard that one lease or producer has failed."""

    made: bool = False


class Unreported:
    """The failures of events that leases and producers had taken, unless a call has raised them."""

    def __init__(self) -> None:
        self.closing = False  # from then on it keeps even those that a call raises too
        self._failures: dict[Report, DriftproofError] = {}
        self._repeating: dict[Report, str] = {}

    def note(self, of: Report, failure: DriftproofError) -> None:
        self._repeating.pop(of, None)
        if self.closing or not of.made:
            self._failures.setdefault(of, failure)

    def told(self, of: Report) -> None:
        of.made = True
        if not self.closing:
            self._failures.pop(of, None)

    def note_repeats(self, of: Report, producer: str, pending: bool) -> None:
        """Note whether a producer has sent repeats which the inbox has yet to compare."""
        if pending:
            self._repeating[of] = producer
        else:
            self._repeating.pop(of, None)

    def raise_first(self) -> None:
        for failure in self._failures.values():
            raise failure
        for producer in self._repeating.values():
            raise uncompared(producer)


def uncompared(producer: str) -> ConflictError:
    return ConflictError(
        f"the producer {producer!r} has not reached the last event that its id has published, so its events "
        "were not compared: send them all before you wait, or resume. If they are other events, they are not stored, "
        "and need a new id"
    )
