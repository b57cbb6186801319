"""A connection that carries appends and renewals in the door's own frames."""

import asyncio
import enum
import re
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Protocol

from ._directory import Directory
from ._frames import writer
from ._frames.flow import Credit
from ._frames.reader import Acks, Held, Notice, Probed, Reader, Reply, Said, Welcome
from ._frames.unanswered import Request, Unanswered
from ._inquiry import ask_again
from ._names import connect, host_of
from ._revoked import context_trusting, holder_of
from ._tasks import Tasks, now

_PROTOCOL = "driftproof/1"  # by this name TLS finds out whether the other end takes frames, before any key is sent
_HANDSHAKE_LIMIT, _QUIET, _IDLE = 20.0, 5.0, 60.0
_EMPTY_ANSWERS = 2  # one such answer may have overtaken the acks
_READ_BYTES = 64 << 10


class Ending(enum.Enum):
    SERVED = enum.auto()  # the door has answered appends on it, or had nothing to answer
    FAILED = enum.auto()
    ONLY_HTTP = enum.auto()


class Owner(Protocol):
    def welcomed(self, welcome: Welcome) -> None: ...

    def answered(self) -> None:
        """A request has all its acks."""

    def holding(self) -> None:
        """The door has had all the appends for some seconds, and has answered none."""

    def replied(self, reply: Reply) -> None: ...

    def noticed(self, notice: Notice) -> None: ...

    def ended(self, ending: Ending, why: str) -> None: ...


class FrameConnection:
    """It ends itself if it brings no byte for 10 s while anything is under way. A slow one is kept."""

    def __init__(
        self, addr: str, ips: Callable[[], Awaitable[list[str]]], directory: Directory, tasks: Tasks, owner: Owner
    ) -> None:
        self.silent_since_renewal = False
        self._directory, self._owner, self._unanswered = directory, owner, Unanswered()
        self._probes: deque[Callable[[Probed | None], None]] = deque()
        self._out: asyncio.StreamWriter | None = None
        self._holder, self._ending = "", Ending.FAILED
        self._closed = self._greeted = self._pinged = self._receiving = False
        self._empty_answers = 0
        self._used_at = self._heard_at = now()
        # The end of the handshake's time, and then the look for silence.
        self._watchdog = asyncio.get_running_loop().call_later(_HANDSHAKE_LIMIT, self.close, "the handshake timed out")
        self._task = tasks.start(self._run(addr, ips))
        self._task.add_done_callback(self._stopped)

    def _stopped(self, task: asyncio.Task[None]) -> None:
        """Whatever has ended the task, what was under way is sent again."""
        failure = None if task.cancelled() else task.exception()
        if failure and not isinstance(failure, OSError):
            self._ending = Ending.FAILED
        self.close(repr(failure) if failure else "the connection was closed")

    async def _run(self, addr: str, ips: Callable[[], Awaitable[list[str]]]) -> None:
        directory, frames = self._directory, Reader()
        async with connect(addr, await ips()) as (source, out):
            if directory.access.tls:
                await ask_again(directory, addr)
                context = context_trusting(directory.read_ca(), _PROTOCOL, "h2")
                await out.start_tls(context, server_hostname=host_of(addr))
                if out.get_extra_info("ssl_object").selected_alpn_protocol() != _PROTOCOL:
                    self._ending = Ending.ONLY_HTTP
                    return
                self._holder = holder_of(out.get_extra_info("peercert"))
            self._out = out
            founding = int(directory.founding, 16) if re.fullmatch("[0-9a-fA-F]{1,16}", directory.founding) else 0
            self._write(writer.hello(directory.cluster, directory.access.key, founding))
            while data := await source.read(_READ_BYTES):
                self.silent_since_renewal = self._pinged = False
                self._heard_at = now()
                for said in frames.read(data):
                    if not self._closed:
                        self._take(said)

    def _take(self, said: Said) -> None:
        match said:
            case Acks():
                self._ending, self._empty_answers = Ending.SERVED, 0
                if self._unanswered.acked(said.each, self._heard_at):
                    self._owner.answered()
            case Credit():
                self._unanswered.credited(said)
            case Held():
                self._unanswered.held = said.seconds
            case Reply():
                self._owner.replied(said)
            case Notice():
                self._owner.noticed(said)
            case Probed():
                self._probed(said)
            case Welcome():
                if not self._greeted:
                    self._greeted = True
                    self._watchdog.cancel()
                    self._look()
                self._owner.welcomed(said)
            case _:  # the same append is then sent over gRPC, which gives the verdict
                self._ending = Ending.FAILED
                self.close(said.message)

    def _probed(self, answer: Probed) -> None:
        if self._probes and not answer.receiving:
            self._probes.popleft()(answer)
            if answer.holds_appends and not self._receiving:
                self._owner.holding()
        self._receiving = answer.receiving
        if answer.receiving or answer.holds_appends:
            self._empty_answers = 0

    def _write(self, frames: bytes) -> None:
        if self._holder in self._directory.revoked.holders:
            self.close("its certificate has been revoked")
        if self._out and not self._closed and not self._out.is_closing():
            self._out.write(frames)

    def send(self, request: Request, secret: int) -> None:
        self._used_at = request.sent_at
        if frames := self._unanswered.send(request, secret):
            self._write(frames)
        else:
            self.close("too many appends are unanswered")

    def renew(self, number: int, request: bytes) -> None:
        self._used_at, self.silent_since_renewal = now(), True
        self._write(writer.renewal(number, request))

    def probe(self, then: Callable[[Probed | None], None]) -> None:
        """The answer is None if the connection ends first."""
        self._probes.append(then)
        self._write(writer.probe())

    def _look(self) -> None:
        """Ask a quiet door for a sign of life, if anything is under way."""
        wait, appending = self._heard_at + _QUIET - now(), not self._unanswered.empty
        self._watchdog = asyncio.get_running_loop().call_later(wait if wait > 0 else _QUIET, self._look)
        if wait > 0:
            return
        if self._pinged:
            self.close("the connection fell silent")
        elif appending and self._empty_answers >= _EMPTY_ANSWERS:
            self.close("the door no longer has the appends")
        elif appending or self._probes or self.silent_since_renewal:
            self._empty_answers += appending
            self._pinged = True
            self.probe(lambda _: None)
        elif now() - self._used_at > _IDLE:
            self._ending = Ending.SERVED
            self.close("the connection was idle")

    def close(self, why: str) -> None:
        if not self._closed:
            self._closed = True
            self._watchdog.cancel()
            self._task.cancel()
            self._owner.ended(self._ending, why)
            while self._probes:
                self._probes.popleft()(None)
