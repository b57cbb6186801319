"""The appends of one lease that have no outcome yet."""

import itertools
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from time import monotonic
from typing import cast

from ._subjects import Data, put_events
from ._waits import Stored
from .v1 import driftproof_pb2 as pb

# What an event counts for besides its bytes. With it, a joined batch is within both limits on an append.
EVENT_COST = 16
# Appends gather in pieces, which are joined when they are first sent. Only then is the door's credit known.
_PIECE_BYTES, _JOINED_BYTES = 4 << 10, 256 << 10


@dataclass(slots=True)
class Batch:
    seq: int
    events: list[Data]
    shards: list[int] | None  # in a block, the shard of each event
    cursor: bytes
    size: int
    made: int  # how many of the lease's appends are in this batch or before it
    save: int = 0  # its number as a save, which it gets when it is first sent
    mark: int = 0  # the latest erasure that was known when it was first sent, which it thus cannot undo
    sent: bool = False  # from then on it is bound to its numbers, and never changes
    since: float = 0  # when its first append was made

    @property
    def end(self) -> int:
        return self.seq if self.shards is not None else self.seq + len(self.events)

    @property
    def cost(self) -> int:
        """About what a door counts it for: its bytes, a head, and 32 for each event."""
        return 25 + len(self.cursor) + self.size + (32 - EVENT_COST) * len(self.events)

    def absorb(self, later: "Batch") -> None:
        self.events += later.events
        if later.shards and self.shards is not None:
            self.shards += later.shards
        self.cursor, self.made = later.cursor, later.made
        self.size += later.size

    def parts(self) -> Iterator[tuple[int, int, int]]:
        """Yield the shard, start and end of each run of a block's events. A save's sum covers them, on either way."""
        end = 0
        for shard, run in itertools.groupby(self.shards or ()):
            start, end = end, end + len(list(run))
            yield shard, start, end

    def within(self, settlement: pb.Settlement) -> bool:
        """Say whether an ended token stored it. A save that an append overtook counts as stored."""
        if self.save:
            return self.save <= settlement.saves or self.seq < settlement.end
        return self.sent and self.end <= settlement.end


# With each copy of a batch goes whether all earlier ones of its lease were confirmed when it was sent.
Copy = tuple["Outbox", Batch, bool]


class Outbox:
    def __init__(self, shard_id: int, token: int, seq: int, answered: Callable[[], None]) -> None:
        self.shard_id, self.token, self.answered = shard_id, token, answered
        self.next = self.stored = seq
        self.made = self.confirmed = 0  # counts of appends, with or without events
        self.size = self._saves = 0
        self.cursor = b""  # that of the latest append
        self.has_messages = False  # until then its events are all bytes, which are quicker to code
        self.flying: deque[Batch] = deque()
        self.waiting: deque[Batch] = deque()
        self.doubted = 0  # the appends after `confirmed`, up to this one, were given up and may be stored
        self.parked, self.answered_in = False, 0  # see Window
        self.on_stored: Stored | None = None

    @property
    def pending(self) -> bool:
        return bool(self.flying or self.waiting)

    @property
    def sendable(self) -> bool:
        """A parked lease tries only its first batch."""
        return bool(self.waiting) and not (self.parked and self.flying)

    def add(self, events: tuple[Data, ...], shards: list[int] | None, cursor: bytes, size: int) -> None:
        """Join appends that gather before the next request into one batch, which costs far less than one each."""
        self.cursor = cursor
        self.made += 1
        self.size += size
        if self.waiting and not (last := self.waiting[-1]).sent and last.size + size <= _PIECE_BYTES:
            last.events += events
            if shards and last.shards is not None:
                last.shards += shards
            last.cursor, last.made = cursor, self.made
            last.size += size
        else:
            self.waiting.append(Batch(self.next, list(events), shards, cursor, size, self.made, since=monotonic()))
        if shards is None:
            self.next += len(events)

    def take(self, mark: int, credit: int = _JOINED_BYTES) -> Copy:
        """Return the next batch to send. A door takes one whole, so it is joined only up to the credit."""
        batch, first = self.waiting.popleft(), not self.flying
        if not batch.sent:
            most = min(credit, _JOINED_BYTES)
            while self.waiting and batch.size + self.waiting[0].size <= most:
                batch.absorb(self.waiting.popleft())
            batch.sent, batch.mark = True, mark
            if batch.end == batch.seq:
                batch.save = self._saves = self._saves + 1
        self.flying.append(batch)
        return self, batch, first

    def put(self, batch: Batch, request: pb.AppendManyRequest) -> None:
        """Put a batch that has been taken in a request of gRPC."""
        coded = request.batches.add(
            shard_id=self.shard_id, token=self.token, seq=batch.seq, cursor=batch.cursor, save=batch.save
        )
        if batch.shards is None and self.has_messages:
            put_events(coded, batch.events)
        elif batch.shards is None:
            coded.events.extend(cast("list[bytes]", batch.events))
        else:
            for shard, start, end in batch.parts():
                if self.has_messages:
                    put_events(coded.parts.add(pool_index=shard), batch.events[start:end])
                else:
                    coded.parts.add(pool_index=shard, events=cast("list[bytes]", batch.events[start:end]))

    def rewind(self) -> None:
        """Have every batch that was sent be sent again."""
        self.waiting.extendleft(reversed(self.flying))
        self.flying.clear()

    def confirm(self, made: int) -> None:
        """Note that the first so many appends are stored."""
        while (queue := self.flying or self.waiting) and queue[0].made <= made:
            batch = queue.popleft()
            self.stored, self.confirmed = batch.end, batch.made
            self.size -= batch.size
            if self.on_stored:
                self.on_stored(len(batch.events), batch.since)
        self.answered()

    def settle(self, settlement: pb.Settlement) -> None:
        self.rewind()
        self.confirm(max((batch.made for batch in self.waiting if batch.within(settlement)), default=0))
        self.give_up(settled=True)

    def give_up(self, settled: bool) -> None:
        """Drop what is left. Unless the service has said where the token's numbers end, it may be stored."""
        self.rewind()
        if not settled:
            self.doubted = max((batch.made for batch in self.waiting if batch.sent), default=self.doubted)
        self.waiting.clear()
        self.answered()
