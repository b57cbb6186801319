"""The batches that one connection has sent, by their tags."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from .._outbox import Copy
from ..v1 import driftproof_pb2 as pb
from .flow import UNLIMITED, Credit
from .link import Link
from .reader import Ack
from .writer import Appends, seq_of

_STORED, _SET_STOPPED = 1, 10
_REFUSALS = {
    3: pb.Error(code=pb.CODE_OUT_OF_ORDER, message="an earlier batch has not arrived"),
    4: pb.Error(code=pb.CODE_FENCED, message="the token is not the shard's live grant"),
    5: pb.Error(code=pb.CODE_CONFLICT, message="the batch's number belongs to another batch"),
    6: pb.Error(code=pb.CODE_INVALID, message="the stream has a cursor, so every append must carry one"),
    9: pb.Error(code=pb.CODE_INVALID, message="an item is for a shard outside the block"),
}
_PUSHED_BACK = pb.Error(code=pb.CODE_UNAVAILABLE, message="the append was pushed back")  # by any other status

_NUMBER_BITS = 20  # a tag has the client's own number in these bits, and the trip above them
_NUMBERS, _UNKNOWN_TRIP, _TRIP_LASTS = 1 << _NUMBER_BITS, 63, 1.5


@dataclass(slots=True)
class Answer:
    """The answer to a request of many batches. It means the same on either way to the door."""

    batches: int = 0  # how many have their outcome
    failures: dict[int, pb.BatchFailure] = field(default_factory=dict)  # by the batch's index
    sets: dict[int, int] = field(default_factory=dict)  # likewise, and none means set 0
    credit: Credit = UNLIMITED  # which came with the last ack


@dataclass(slots=True)
class Request:
    """The batches of one write."""

    copies: Sequence[Copy]
    cost: int
    sent_at: float
    answer: Answer = field(default_factory=Answer)

    @property
    def answered(self) -> bool:
        return self.answer.batches == len(self.copies)


def trip_for(seconds: float) -> int:
    """Round the time that an append and its answer have spent outside the door."""
    return min(1 + int(math.sqrt(max(seconds, 0) * 4e3)), _UNKNOWN_TRIP - 1)


class Unanswered:
    def __init__(self) -> None:
        self.held = 0.0  # the seconds for which the door had the appends whose acks follow
        self._places: dict[int, tuple[Request, int]] = {}
        self._credit, self._link = UNLIMITED, Link()
        self._last = self._trip = 0
        self._timed_at = -math.inf

    @property
    def empty(self) -> bool:
        return not self._places

    def send(self, request: Request, secret: int) -> bytes | None:
        """Give each batch a tag that no unanswered one has, and return the frames, or None if there are too few."""
        places, number, out = self._places, self._last, Appends(secret)
        if len(places) + len(request.copies) >= _NUMBERS:
            return None
        trip = (self._trip if request.sent_at - self._timed_at < _TRIP_LASTS else _UNKNOWN_TRIP) << _NUMBER_BITS
        for index, (outbox, batch, _) in enumerate(request.copies):
            while (number := (number + 1) % _NUMBERS) in places:
                pass
            places[number] = request, index
            out.add(trip | number, outbox, batch)
        self._last = number
        return out.finish()

    def credited(self, credit: Credit) -> None:
        self._credit, self.held = credit, 0

    def acked(self, acks: Sequence[Ack], now: float) -> bool:
        """Say whether the acks have completed a request. One that fits no batch is passed over."""
        places, credit, completed, timed = self._places, self._credit, False, None
        for tag, shard, token, seq, status in acks:
            if not (place := places.get(number := tag % _NUMBERS)):
                continue
            request, index = place
            (outbox, batch, _), answer = request.copies[index], request.answer
            if shard != outbox.shard_id or token != outbox.token or seq != seq_of(batch):
                continue
            del places[number]
            if status == _STORED:
                timed = request
            else:
                error = _REFUSALS.get(status, _PUSHED_BACK)
                answer.failures[index] = pb.BatchFailure(error=error, set_stopped=status == _SET_STOPPED)
            if credit.storage_set:
                answer.sets[index] = credit.storage_set
            answer.credit = credit
            answer.batches += 1
            completed = completed or request.answered
        if timed:
            self._trip, self._timed_at = trip_for(now - timed.sent_at - self.held), now
            timed.answer.credit = self._link.paced(credit, self.held, timed.sent_at, now)
        return completed
