"""Tells the program how long its events took to be stored."""

import asyncio
from collections.abc import Callable
from time import monotonic
from typing import NamedTuple


class Wait(NamedTuple):
    """How long some events took to be stored."""

    name: str
    """That of their shard, block, share or inbox."""
    events: int
    """How many they were. It is 0 if only a cursor was saved."""
    seconds: float
    """From when the client took the first of them until it knew that they were stored."""


# Takes a count of events that are stored, and the monotonic time at which the first came.
Stored = Callable[[int, float], object]


def teller(on_wait: Callable[[Wait], object] | None, name: str) -> Stored | None:
    """The hook runs later, so that nothing which it does or raises can disturb the client."""
    if on_wait is None:
        return None
    return lambda events, since: asyncio.get_running_loop().call_soon(on_wait, Wait(name, events, monotonic() - since))
