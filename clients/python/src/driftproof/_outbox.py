"""The appends of one lease that have no outcome yet."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

# What an event counts for besides its bytes. With it, a joined batch is within both limits on an append.
EVENT_COST = 16
_JOINED_BYTES = 256 << 10


@dataclass(slots=True)
class Batch:
    seq: int
    events: list[bytes]
    cursor: bytes
    size: int
    sent: bool = False  # from then on it is bound to its numbers, and never changes

    @property
    def end(self) -> int:
        return self.seq + len(self.events)


class Outbox:
    def __init__(self, shard_id: int, token: int, seq: int, answered: Callable[[], None]) -> None:
        self.shard_id, self.token, self.answered = shard_id, token, answered
        self.next = self.stored = seq
        self.flying: deque[Batch] = deque()
        self.waiting: deque[Batch] = deque()
        self.in_doubt = False  # batches were given up that may be stored

    @property
    def pending(self) -> bool:
        return bool(self.flying or self.waiting)

    def add(self, events: tuple[bytes, ...], cursor: bytes, size: int) -> None:
        """Join appends that gather before the next request into one batch, which costs far less than one each."""
        if self.waiting and not (last := self.waiting[-1]).sent and last.size + size <= _JOINED_BYTES:
            last.events += events
            last.cursor = cursor
            last.size += size
        else:
            self.waiting.append(Batch(self.next, list(events), cursor, size))
        self.next += len(events)

    def rewind(self) -> None:
        """Have every batch that was sent be sent again."""
        self.waiting.extendleft(reversed(self.flying))
        self.flying.clear()

    def confirm(self, end: int) -> int:
        """Note that the numbers below `end` are stored, and return the size that this frees."""
        freed = 0
        while (queue := self.flying or self.waiting) and queue[0].sent and queue[0].end <= end:
            batch = queue.popleft()
            self.stored, freed = batch.end, freed + batch.size
        self.answered()
        return freed

    def give_up(self, settled: bool) -> None:
        """Drop what is left. Unless the service has said where the token's numbers end, it may be stored."""
        self.rewind()
        self.in_doubt |= not settled and any(batch.sent for batch in self.waiting)
        self.waiting.clear()
        self.answered()
