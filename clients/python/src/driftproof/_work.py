"""Runs a handler for each shard that a pool deals."""

import asyncio
import contextlib
import random
import signal
from collections.abc import Awaitable, Callable

from ._doors import Doors
from ._errors import AppendError, ClosedError, DriftproofError, LostError, SessionEndedError
from ._forks import spare_forked_children
from ._lease import Lease
from ._session import Session, SessionSettings, Takes, giving_up_if_stalled
from ._slices import loops_slice
from ._tasks import Tasks, log, wait_for_either, wait_up_to
from ._unreported import Report

_FIRST_DELAY, _LONGEST_DELAY = 0.1, 30.0
_HEALTHY_RUN = 60.0  # a handler that ran this long was not failing, however it ended

Handler = Callable[[Lease], Awaitable[object]]


def stop_on_signals() -> asyncio.Event:
    """Return an event for `Client.work` that SIGINT or SIGTERM sets. A second signal ends the process."""
    stop, loop = asyncio.Event(), asyncio.get_running_loop()
    spare_forked_children(signal.SIGINT, signal.SIGTERM)

    def once() -> None:
        stop.set()
        for number in signal.SIGINT, signal.SIGTERM:
            loop.remove_signal_handler(number)
            signal.signal(number, signal.SIG_DFL)

    for number in signal.SIGINT, signal.SIGTERM:
        loop.add_signal_handler(number, once)
    return stop


class Worker:
    def __init__(self, doors: Doors, settings: SessionSettings, pool: str, takes: Takes, handler: Handler) -> None:
        self.stop, self.handed_on = asyncio.Event(), asyncio.Event()
        self.exit: SystemExit | None = None  # from a handler
        self._doors, self._settings, self._pool, self._handler = doors, settings, pool, handler
        self._takes, self._handlers = takes, Tasks()
        # For each shard whose last handler here returned early: its token, the delay, and when it returned.
        self._delays: dict[str, tuple[int, float, float]] = {}
        self._sessions: list[Session] = []
        self._stops = [self.stop]
        self._retirement: DriftproofError | None = None

    async def run(self, *stops: asyncio.Event) -> None:
        self._stops += stops
        try:
            while True:
                session = Session(self._doors, self._settings, self._start)
                self._sessions = [*(s for s in self._sessions if not s.finished), session]
                session.on_retired = self._retire
                session.join(self._pool, self._takes)
                await wait_for_either(session.ended, *self._stops)
                if not isinstance(session.error, SessionEndedError):
                    break
                log.warning("the session in pool %r has ended, and its leases are lost", self._pool)
            self.stop.set()
            with giving_up_if_stalled(self._sessions, self._settings.lease):
                session.leave(self._pool)  # before any release, so that no shard that is handed on comes back
                for lease in list(session.leases.values()):
                    lease._drain()
                await self._await_handlers(session)
                await asyncio.gather(*[each.close() for each in self._sessions])
            self.handed_on.set()  # a handler that is still running may be waiting for the client's close
            await self._handlers.wait()
            if session.error and not isinstance(session.error, ClosedError | SessionEndedError):
                raise session.error
            if self._retirement:
                raise self._retirement
        finally:
            self._handlers.cancel()
            for each in self._sessions:
                if any(lease._outbox.pending for lease in each.leases.values()):
                    failure = LostError("the worker was cancelled before all of its appends were stored")
                    self._settings.unreported.note(Report(), failure)
                each.abort(LostError("the worker was cancelled"))

    def _retire(self, why: DriftproofError) -> None:
        self._retirement = why
        self.stop.set()

    def excuse_caller(self) -> None:
        """Stop waiting for the running task, if it is a handler's, since it is about to wait for the worker."""
        self._handlers.forget_current()

    async def _await_handlers(self, session: Session) -> None:
        """A handler that is stuck gives up its shard after a lease time, as it would after a recall."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._settings.lease):
                await self._handlers.wait()
        for lease in list(session.leases.values()):
            if not lease._refusal:
                log.warning("the handler of %r has not returned within a lease time, so it is released", lease.shard)
                lease._start_release()

    def _told_to_stop(self) -> bool:
        return any(map(asyncio.Event.is_set, self._stops))

    def _start(self, lease: Lease) -> None:
        lease._told_to_stop = self._told_to_stop
        if self.stop.is_set():
            lease._start_release()
        else:
            self._handlers.start(self._handle(lease))

    async def _handle(self, lease: Lease) -> None:
        loop = asyncio.get_running_loop()
        failed, delay, since = self._delays.get(lease.shard, (0, 0.0, 0.0))
        if lease.token != failed + 1:  # another worker has had the shard since
            delay = 0.0
        began = max(loop.time(), since + delay * random.uniform(0.75, 1))  # the pool's own delay is a part of it
        try:
            if (wait := began - loop.time()) > 0:
                await wait_up_to(wait, lease._draining)
            await loops_slice().give_way_if_over()
            if not lease.draining:
                await self._handler(lease)
        except SystemExit as request:  # it would end the event loop, with the appends that are on their way
            self.exit = self.exit or request
            self.stop.set()
        except Exception as error:
            if not isinstance(error.reason if isinstance(error, AppendError) else error, LostError):
                log.exception("the handler of %r failed under token %d", lease.shard, lease.token)
        finally:
            if lease.draining:
                self._delays.pop(lease.shard, None)
            else:
                delay = 0.0 if loop.time() - began >= _HEALTHY_RUN else 2 * delay
                self._delays[lease.shard] = lease.token, min(max(delay, _FIRST_DELAY), _LONGEST_DELAY), loop.time()
            lease._start_release()
