"""The appends of one lease that have no outcome yet."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

from ._subjects import Data, put_events
from .v1 import driftproof_pb2 as pb

# What an event counts for besides its bytes. With it, a joined batch is within both limits on an append.
EVENT_COST = 16
_JOINED_BYTES = 256 << 10


@dataclass(slots=True)
class Batch:
    seq: int
    events: list[Data]
    shards: list[int] | None  # in a block, the shard of each event
    cursor: bytes
    size: int
    made: int  # how many of the lease's appends are in this batch or before it
    save: int = 0  # its number as a save, which it gets when it is first sent
    sent: bool = False  # from then on it is bound to its numbers, and never changes

    @property
    def end(self) -> int:
        return self.seq if self.shards is not None else self.seq + len(self.events)

    def within(self, settlement: pb.Settlement) -> bool:
        """Say whether an ended token stored it. A save that an append overtook counts as stored."""
        if self.save:
            return self.save <= settlement.saves or self.seq < settlement.end
        return self.sent and self.end <= settlement.end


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
        if self.waiting and not (last := self.waiting[-1]).sent and last.size + size <= _JOINED_BYTES:
            last.events += events
            if shards and last.shards is not None:
                last.shards += shards
            last.cursor, last.made = cursor, self.made
            last.size += size
        else:
            self.waiting.append(Batch(self.next, list(events), shards, cursor, size, self.made))
        if shards is None:
            self.next += len(events)

    def take(self, request: pb.AppendManyRequest) -> Batch:
        """Put the next batch in a request."""
        batch = self.waiting.popleft()
        if not batch.sent and batch.end == batch.seq:
            batch.save = self._saves = self._saves + 1
        batch.sent = True
        self.flying.append(batch)
        coded = request.batches.add(
            shard_id=self.shard_id, token=self.token, seq=batch.seq, cursor=batch.cursor, save=batch.save
        )
        if batch.shards is None and self.has_messages:
            put_events(coded, batch.events)
        elif batch.shards is None:
            coded.events.extend(cast("list[bytes]", batch.events))
        else:
            add = coded.parts.add
            for shard, event in zip(batch.shards, batch.events, strict=True):
                if isinstance(event, bytes):
                    add(pool_index=shard, events=(event,))
                else:
                    add(pool_index=shard, events=(event.data,), subjects=(event.subject,))
        return batch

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
