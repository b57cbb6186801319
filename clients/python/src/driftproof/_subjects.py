"""Events that say what they are about."""

from collections.abc import Sequence
from typing import NamedTuple

from ._errors import InvalidError
from ._settings import check_name
from .v1 import driftproof_pb2 as pb

MAX_EVENT_BYTES, MAX_APPEND_BYTES, MAX_APPEND_EVENTS = 1 << 20, 4 << 20, 65536
_SINCE_VERSION = 5


class Message(NamedTuple):
    """An event with a subject, such as a parcel, by which `read` and `feed` can select it."""

    subject: str
    """At most 255 bytes, with no control characters. An empty one means none."""
    data: bytes


Data = bytes | Message


def check_subject(subject: str, version: int) -> None:
    if not isinstance(subject, str):
        raise InvalidError(f"a subject must be str, not {type(subject).__name__}")
    if subject:
        check_name(subject, "subject")
        if version < _SINCE_VERSION:  # an earlier release would drop it in silence
            raise InvalidError("subjects need version 5 of the cluster: finish its upgrade, and connect again")


def check_events(events: Sequence[Data], version: int) -> tuple[int, bool]:
    """Return the size of the events of one call, and whether any is a Message."""
    size, messages = 0, False
    for event in events:
        if not isinstance(data := event, bytes):
            if isinstance(data, Message):
                (subject, data), messages = data, True
                if (
                    type(subject) is not str
                    or len(subject) > 63
                    or not subject.isprintable()
                    or version < _SINCE_VERSION
                ):
                    check_subject(subject, version)  # which any other passes, with four bytes at most for a character
                size += len(subject.encode())
            if not isinstance(data, bytes):
                raise InvalidError(f"an event must be bytes, not {type(data).__name__}")
        if len(data) > MAX_EVENT_BYTES:
            raise InvalidError(f"an event is at most {MAX_EVENT_BYTES} bytes, and this one has {len(data)}")
        size += len(data)
    if len(events) > MAX_APPEND_EVENTS:
        raise InvalidError(f"an append has at most {MAX_APPEND_EVENTS} events, and this one has {len(events)}")
    if size > MAX_APPEND_BYTES:
        raise InvalidError(f"an append is at most {MAX_APPEND_BYTES} bytes, and this one has {size}")
    return size, messages


def put_events(coded: pb.Batch | pb.Part | pb.PublishRequest, events: Sequence[Data]) -> None:
    coded.events.extend([e if isinstance(e, bytes) else e.data for e in events])
    coded.subjects.extend(["" if isinstance(e, bytes) else e.subject for e in events])
