"""Reads a door's frames."""

import struct
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

from ..v1 import driftproof_pb2 as pb
from . import frame
from .flow import UNLIMITED, Credit

SESSION_ENDED = 2**64 - 1

_MOST_BODY, _USUAL_FIRST_CREDIT, _LONGEST_PAUSE = 16 << 20, 64 << 10, 1.0
_ACK, _NOTICE, _CREDIT, _U32, _U64 = map(struct.Struct, ("<IIQQB", "<QQ", "<BI", "<I", "<Q"))
_VARINT, _BYTES = 0, 2
# These are the fields of a Welcome, and of a Response.
_SELF, _SPREAD_MS, _SLOW, _SLOT_SETS = (4, _BYTES), (6, _VARINT), (7, _BYTES), (8, _BYTES)
_FIRST_CREDIT, _DOOR = (44, _VARINT), (90, _BYTES)
_ERROR, _UPDATE = (1, _BYTES), (2, _BYTES)

Ack = tuple[int, int, int, int, int]  # the tag, shard, token and number of one copy of a batch, and its status


class GarbledError(ValueError):
    """After this, a reader is of no more use."""


class Welcome(NamedTuple):
    """What the client needs of a door's greeting, which comes again whenever it changes."""

    door: str  # the name by which its answers over gRPC are known
    slot_sets: bytes  # the storage set of each slot, and set 0 has any others
    first_credit: int  # before any answer
    leave_within: float  # seconds, if its clients are to go elsewhere


class Held(NamedTuple):
    seconds: float  # for which the door had the appends whose acks follow


class Acks(NamedTuple):
    each: list[Ack]


class Probed(NamedTuple):
    has_leader: bool
    holds_appends: bool
    receiving: bool  # the answer is still to come
    leader_is_late: bool


class Reply(NamedTuple):
    renewal: int
    answer: bytes | pb.Error  # a coded update, or a refusal


class Notice(NamedTuple):
    """Hints that a session's changes have reached a version, or with SESSION_ENDED that it has ended."""

    secret: int
    version: int


# A credit comes before the acks that it is for. After an error the door closes the connection.
Said = Welcome | pb.Error | Credit | Held | Acks | Probed | Reply | Notice


class Reader:
    """It does not mind where the bytes are split, and passes over types that it does not know."""

    def __init__(self) -> None:
        self._had = bytearray()

    def read(self, data: bytes) -> Iterator[Said]:
        had, header = self._had, frame.HEADER
        had += data
        while had:
            if had[0] != frame.VERSION:
                raise GarbledError("the answer is not a frame of a known version")
            if len(had) < header.size:
                return
            _, kind, size, checksum = header.unpack_from(had)
            if size > _MOST_BODY:
                raise GarbledError("a frame is too large")
            if len(had) < (end := header.size + size):
                return
            body = bytes(had[header.size : end])
            del had[:end]
            if frame.checksum(kind, body) != checksum:
                raise GarbledError("a frame's checksum does not match")
            try:
                said = _parse(kind, body)
            except (struct.error, DecodeError, UnicodeError) as cause:
                raise GarbledError(f"a frame of type {kind} does not parse") from cause
            yield from said


def _parse(kind: int, body: bytes) -> list[Said]:
    match kind:
        case frame.ACKS:
            return [Acks(list(_ACK.iter_unpack(body)))]
        case frame.CREDIT:
            storage_set, cost = _CREDIT.unpack_from(body)  # fields that are 0 may be left off the end
            mark = _U64.unpack_from(body, 5)[0] if len(body) >= 13 else 0
            micros = _U32.unpack_from(body, 13)[0] if len(body) >= 17 else 0
            return [Credit(storage_set, min(cost, UNLIMITED.cost), mark, min(micros / 1e6, _LONGEST_PAUSE))]
        case frame.HELD:
            return [Held(_U32.unpack_from(body)[0] / 1e6)]
        case frame.REPLY:
            return [Reply(_U64.unpack_from(body)[0], _response(body[_U64.size :]))]
        case frame.NOTICES:
            return [Notice(*each) for each in _NOTICE.iter_unpack(body)]
        case frame.PROBED:
            flags = body[0] if body else 0
            return [Probed(*(bool(flags & flag) for flag in (1, 2, 4, 8)))]
        case frame.WELCOME:
            return [_welcome(body)]
        case frame.ERROR:
            return [pb.Error.FromString(body)]
    return []


def _fields(message: bytes) -> dict[tuple[int, int], list[Any]]:
    """The messages between nodes are not worth a place in the package."""
    fields: dict[tuple[int, int], list[Any]] = defaultdict(list)
    unknown: Any = UnknownFieldSet(Empty.FromString(message))
    for field in unknown:
        fields[field.field_number, field.wire_type].append(field.data)
    return fields


def _welcome(body: bytes) -> Welcome:
    fields = _fields(body)

    def last(field: tuple[int, int]) -> Any:
        return fields[field][-1] if fields[field] else {_VARINT: 0, _BYTES: b""}[field[1]]

    credit = min(last(_FIRST_CREDIT) or _USUAL_FIRST_CREDIT, UNLIMITED.cost)
    leave_within = last(_SPREAD_MS) / 1000 if last(_SELF) in fields[_SLOW] else 0
    return Welcome(last(_DOOR).decode(), last(_SLOT_SETS), credit, leave_within)


def _response(body: bytes) -> bytes | pb.Error:
    """A door may give the update in several pieces, which protobuf merges when they are joined."""
    fields = _fields(body)
    if fields[_ERROR]:
        return pb.Error.FromString(fields[_ERROR][-1])
    if not fields[_UPDATE]:
        raise GarbledError("a renewal's reply is empty")
    return b"".join(fields[_UPDATE])
