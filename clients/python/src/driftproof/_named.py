"""Keeps the sessions in which a client takes shards by name."""

import asyncio
import contextlib
import weakref

from ._doors import Doors
from ._errors import BusyError, ClosedError, SessionEndedError
from ._lease import Lease
from ._session import Session, SessionSettings

_MOST_SESSIONS = 64  # and so the most calls for one name, since a further one would have no place, and be overtaken


class Named:
    """The service gives a session one place in each shard's queue, so a second call for a name uses a spare session."""

    def __init__(self, doors: Doors, settings: SessionSettings) -> None:
        self.sessions: list[Session] = []
        self._doors, self._settings, self._closed = doors, settings, False
        # The calls for one name get their places one at a time, and so in order.
        self._lines: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    def stop_acquiring(self) -> None:
        self._closed = True
        for session in self.sessions:
            session.stop_acquiring()

    async def acquire(self, shard: str, wait: bool) -> Lease:
        while True:
            with contextlib.suppress(SessionEndedError):
                if wait:
                    return await self._queue(shard)
                if (line := self._lines.get(shard)) and line.locked():
                    raise BusyError(f"the shard {shard!r} is awaited by this client")
                return await self._session_for(None).acquire(shard, wait=False)

    async def _queue(self, shard: str) -> Lease:
        line, has_turn = self._lines.setdefault(shard, asyncio.Lock()), True

        def pass_turn() -> None:
            nonlocal has_turn
            if has_turn:
                has_turn = False
                line.release()

        await line.acquire()
        try:
            return await self._session_for(shard).acquire(shard, wait=True, placed=pass_turn)
        finally:
            pass_turn()

    def _session_for(self, shard: str | None) -> Session:
        """Return the first open session that has no claim on the shard."""
        if self._closed:
            raise ClosedError("the client is closed")
        usable = [s for s in self.sessions if s.is_open]
        if free := next((s for s in usable if shard is None or not s.claims(shard)), None):
            return free
        if len(usable) >= _MOST_SESSIONS:
            raise BusyError(
                f"{_MOST_SESSIONS} calls of this client already hold or await the shard {shard!r}, which is its limit: "
                "let them take turns at a lock of your own, or use more clients"
            )
        session = Session(self._doors, self._settings, spare=bool(usable))
        self.sessions = [*(s for s in self.sessions if not s.finished), session]
        return session
