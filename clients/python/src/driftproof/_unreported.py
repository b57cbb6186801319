"""Keeps the failures that closing the client must raise."""

from dataclasses import dataclass

from ._errors import DriftproofError


@dataclass(eq=False, slots=True)
class Report:
    """Whether the program has heard that one lease or producer has failed."""

    made: bool = False


class Unreported:
    """The failures of events that leases and producers had taken, unless a call has raised them."""

    def __init__(self) -> None:
        self.closing = False  # from then on it keeps even those that a call raises too
        self._failures: dict[Report, DriftproofError] = {}

    def note(self, of: Report, failure: DriftproofError) -> None:
        if self.closing or not of.made:
            self._failures.setdefault(of, failure)

    def told(self, of: Report) -> None:
        of.made = True
        if not self.closing:
            self._failures.pop(of, None)

    def raise_first(self) -> None:
        for failure in self._failures.values():
            raise failure
