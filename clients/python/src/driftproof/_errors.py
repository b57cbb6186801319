"""The package's exceptions."""

from .v1 import driftproof_pb2 as pb


class DriftproofError(Exception):
    """The base of every exception of this package."""


class InvalidError(DriftproofError, ValueError):
    """An argument is malformed or past a limit."""


class NotFoundError(DriftproofError):
    """There is no such pool or inbox."""


class BusyError(DriftproofError):
    """An acquire that does not wait found the shard held, or 64 calls of the client already hold or await it."""


class LostError(DriftproofError):
    """The service has ended the lease: it was revoked, or its session ended."""


class SessionEndedError(LostError):
    """The service has ended the session, as it does when renewals stop, and in a recovery."""


class ReleasedError(DriftproofError):
    """The holder has begun to release the lease."""


class ConflictError(DriftproofError):
    """The numbers of an append or a producer hold other bytes. The lease is given up, or the producer stops."""


class ForgottenError(DriftproofError):
    """The inbox no longer remembers the producer, and stores nothing more under its id. Go on with a new one."""


class ClosedError(DriftproofError):
    """The client was closed."""


class UnavailableError(DriftproofError):
    """No door answered while the client connected, or while it closed."""


class UnauthenticatedError(DriftproofError):
    """The key is missing, wrong or revoked."""


class DeniedError(DriftproofError):
    """The key's role or prefix does not allow the call."""


class WrongClusterError(DriftproofError):
    """The doors belong to another cluster, or a position or a mark to a part of the log that a recovery has lost."""


class LostEventsError(WrongClusterError):
    """A reader has had events that a recovery may have lost. Discard those from `first` on, and read from there."""

    def __init__(self, message: str, first: int = 0) -> None:
        super().__init__(message)
        self.first = first


class SourceChangedError(DriftproofError):
    """Going on from the cursor could skip items: the source has dropped some, or has given their numbers to others."""

    def __str__(self) -> str:
        return f"the source no longer matches the cursor: {super().__str__()}"


class TrimmedError(DriftproofError):
    """The events asked for were deleted. `first` is the first number that the stream still holds."""

    def __init__(self, message: str, first: int = 0) -> None:
        super().__init__(message)
        self.first = first


class AppendError(DriftproofError):
    """An append was not confirmed, because of `reason`. It is always one of the two subclasses.

    `seq` is the first number that is not confirmed, so every earlier append under the lease is stored.
    It is 0 if the append was refused before it was given a number.
    """

    _outcome = ""

    def __init__(self, shard: str, token: int, seq: int, reason: DriftproofError) -> None:
        super().__init__(shard, token, seq, reason)
        self.shard, self.token, self.seq, self.reason = shard, token, seq, reason

    def __str__(self) -> str:
        return f"append to {self.shard!r} under token {self.token}: {self._outcome}: {self.reason}"


class NotStoredError(AppendError):
    """No event of the append is in the stream, and none ever will be."""

    _outcome = "not stored"


class OutcomeUnknownError(AppendError):
    """The service can no longer be asked. Do not make the append again: the next holder's cursor tells."""

    _outcome = "outcome unknown"


_BY_CODE: dict[int, type[DriftproofError]] = {
    pb.CODE_INVALID: InvalidError,
    pb.CODE_NOT_FOUND: NotFoundError,
    pb.CODE_SESSION_ENDED: SessionEndedError,
    pb.CODE_UNAVAILABLE: UnavailableError,
    pb.CODE_UNAUTHENTICATED: UnauthenticatedError,
    pb.CODE_DENIED: DeniedError,
    pb.CODE_WRONG_CLUSTER: WrongClusterError,
    pb.CODE_FENCED: LostError,
    pb.CODE_CONFLICT: ConflictError,
    pb.CODE_FORGOTTEN: ForgottenError,
}


class NoAnswerError(Exception):
    """One copy of a request got no verdict. It may have taken effect, and is safe to send again."""


def exception_for(error: pb.Error) -> DriftproofError:
    if error.code == pb.CODE_TRIMMED:
        return TrimmedError(error.message, error.first)
    if error.code == pb.CODE_WRONG_CLUSTER and error.first:
        return LostEventsError(error.message, error.first)
    return _BY_CODE.get(error.code, DriftproofError)(error.message)
