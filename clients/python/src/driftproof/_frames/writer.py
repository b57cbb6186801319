"""Codes a client's frames."""

import functools
import struct
from collections.abc import Sequence
from typing import cast

import xxhash

from .._outbox import Batch, Outbox
from .._subjects import Data
from .frame import APPENDS, HELLO, PROBE, REQUEST, frame

_QUICK_BYTES = 63 << 10  # a door handles a frame of up to 64 KiB at once, and has a larger one wait for room
_MARK_TAG, _SUBJECT_SHIFT, _ASKS_ABOUT_APPENDS = 0xFFFFFFFF, 21, b"\x02"
_TAGGED, _U64 = struct.Struct("<IQ"), struct.Struct("<Q")
# These are the keys of the fields of a Hello, and of a Request's field for a renewal.
_CLUSTER, _KEY, _FOUNDING, _RENEW = 1 << 3 | 2, 2 << 3 | 2, 3 << 3 | 1, 4 << 3 | 2


def _varint(value: int) -> bytes:
    coded = bytearray()
    while value > 0x7F:
        coded.append(value & 0x7F | 0x80)
        value >>= 7
    coded.append(value)
    return bytes(coded)


_usual = functools.lru_cache(maxsize=1 << 14)(_varint)  # for sizes, counts and the like, which come again and again


def _field(key: int, value: bytes) -> bytes:
    return _usual(key) + _usual(len(value)) + value


def hello(cluster: str, key: str, founding: int) -> bytes:
    texts = b"".join(_field(field, text.encode()) for field, text in ((_CLUSTER, cluster), (_KEY, key)) if text)
    return frame(HELLO, texts + (_usual(_FOUNDING) + _U64.pack(founding) if founding else b""))


def renewal(number: int, request: bytes) -> bytes:
    return frame(REQUEST, _U64.pack(number) + _field(_RENEW, request))


def probe() -> bytes:
    return frame(PROBE, _ASKS_ABOUT_APPENDS)


def seq_of(batch: Batch) -> int:
    """Return what stands for a batch's number in its head and its ack."""
    return 1 << 62 | batch.save if batch.save else batch.seq


def _event(event: Data) -> bytes:
    if isinstance(event, bytes):
        return _usual(len(event)) + event
    subject = event.subject.encode()
    return _usual(len(subject) + len(event.data) | len(subject) << _SUBJECT_SHIFT) + subject + event.data


def _events(events: Sequence[Data], has_messages: bool) -> bytes:
    if has_messages or len(events) == 1:
        return b"".join(map(_event, events))
    pieces, plain = [b""] * (2 * len(events)), cast("Sequence[bytes]", events)
    pieces[::2], pieces[1::2] = map(_usual, map(len, plain)), plain
    return b"".join(pieces)


def _save(batch: Batch) -> tuple[bytes, bytes]:
    """Return the head of a save, and its events.

    The sum must be the one that a door gives the same save over gRPC, or a repeat that went that way would be taken for
    another batch. It covers the events, and then the rest of the head.
    """
    before, after = _usual(len(batch.events)) + _varint(batch.seq), [_usual(len(batch.cursor)), batch.cursor]
    coded = list(map(_event, batch.events))
    for shard, start, end in batch.parts():
        after += _usual(shard), _usual(end - start), _usual(sum(map(len, coded[start:end])))
    events, rest = b"".join(coded), b"".join(after)
    total = xxhash.xxh64_intdigest(before + _varint(xxhash.xxh64_intdigest(events)) + rest)
    return before + _varint(total) + rest, events


class Appends:
    """Puts batches that have been taken into as few frames as a door handles at once."""

    def __init__(self, secret: int) -> None:
        self._secret, self._size = secret, 0
        self._frames: list[bytes] = []
        self._pieces: list[bytes] = []

    def add(self, tag: int, outbox: Outbox, batch: Batch) -> None:
        cost = batch.cost
        if self._size + cost > _QUICK_BYTES:
            self._end()
        self._size += cost
        if batch.mark:
            self._pieces.append(_TAGGED.pack(_MARK_TAG, batch.mark))
        if batch.save:
            count, (head, events) = 0, _save(batch)
        else:
            count, head, events = len(batch.events), batch.cursor, _events(batch.events, outbox.has_messages)
        self._pieces += (
            _TAGGED.pack(tag, self._secret),
            _usual(outbox.shard_id),
            _usual(outbox.token),
            _varint(seq_of(batch)),
            _usual(count),
            _usual(len(events)),
            _usual(len(head)),
            head,
            events,
        )

    def _end(self) -> None:
        if self._pieces:
            self._frames.append(frame(APPENDS, b"".join(self._pieces)))
        self._pieces, self._size = [], 0

    def finish(self) -> bytes:
        self._end()
        return b"".join(self._frames)
