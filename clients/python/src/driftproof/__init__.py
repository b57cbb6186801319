"""The client of Driftproof, which grants fenced leases on shards and numbers the events appended to each."""

from ._client import Client
from ._dealt import Block, Share
from ._errors import (
    AppendError,
    BusyError,
    ClosedError,
    ConflictError,
    DeniedError,
    DriftproofError,
    ForgottenError,
    InvalidError,
    LostError,
    LostEventsError,
    NotFoundError,
    NotStoredError,
    OutcomeUnknownError,
    ReleasedError,
    SourceChangedError,
    TrimmedError,
    UnauthenticatedError,
    UnavailableError,
    WrongClusterError,
)
from ._lease import Lease
from ._producer import Producer
from ._reads import Event, FeedPage, MarkedEvent, Missed, ShardInfo
from ._source import Source, SourceInfo, resume_source
from ._subjects import Message
from ._waits import Wait
from ._work import stop_on_signals

__all__ = [
    "AppendError",
    "Block",
    "BusyError",
    "Client",
    "ClosedError",
    "ConflictError",
    "DeniedError",
    "DriftproofError",
    "Event",
    "FeedPage",
    "ForgottenError",
    "InvalidError",
    "Lease",
    "LostError",
    "LostEventsError",
    "MarkedEvent",
    "Message",
    "Missed",
    "NotFoundError",
    "NotStoredError",
    "OutcomeUnknownError",
    "Producer",
    "ReleasedError",
    "ShardInfo",
    "Share",
    "Source",
    "SourceChangedError",
    "SourceInfo",
    "TrimmedError",
    "UnauthenticatedError",
    "UnavailableError",
    "Wait",
    "WrongClusterError",
    "resume_source",
    "stop_on_signals",
]
