"""Small tools for asyncio."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

log = logging.getLogger("driftproof")

T = TypeVar("T")


def now() -> float:
    return asyncio.get_running_loop().time()


class Tasks:
    """Keeps background tasks alive, so that they can be awaited or cancelled together."""

    def __init__(self) -> None:
        self._running: set[asyncio.Task[Any]] = set()

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._running.add(task)
        task.add_done_callback(self._running.discard)
        return task

    def forget_current(self) -> None:
        self._running -= {asyncio.current_task()}

    def cancel(self) -> None:
        for task in self._running:
            task.cancel()

    async def wait(self) -> None:
        while self._running:
            await asyncio.wait(self._running)


class Unwithdrawn(Coroutine[Any, Any, T]):
    """A coroutine that calls `instead` if its task is cancelled before its first step, as by `wait_for(..., 0)`."""

    def __init__(self, work: Coroutine[Any, Any, T], instead: Callable[[], None]) -> None:
        self._work = work
        self._instead: Callable[[], None] | None = instead

    def __await__(self) -> Generator[Any, None, T]:
        self._instead = None
        return self._work.__await__()

    def send(self, value: Any, /) -> Any:
        self._instead = None
        return self._work.send(value)

    def throw(self, error: Any, /, *details: Any) -> Any:  # type: ignore[override,unused-ignore]
        instead, self._instead = self._instead, None
        if instead and (error is asyncio.CancelledError or isinstance(error, asyncio.CancelledError)):
            instead()
        return self._work.throw(error, *details)

    def close(self) -> None:
        self._work.close()


class Signal:
    """Wakes those who wait for something to change. They must then look at it again."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def fire(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self) -> None:
        await self._event.wait()


async def wait_up_to(seconds: float, event: asyncio.Event | Signal) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()


async def run_beside(work: Coroutine[Any, Any, None], helper: Coroutine[Any, Any, None]) -> None:
    """Run a helper for as long as the work lasts. If the helper fails, so does the work."""
    main, side = asyncio.create_task(work), asyncio.create_task(helper)
    try:
        await asyncio.wait([main, side], return_when=asyncio.FIRST_COMPLETED)
        if side.done():
            side.result()
        await main
    finally:
        main.cancel()
        side.cancel()


async def wait_for_either(*events: asyncio.Event) -> None:
    waits = [asyncio.create_task(event.wait()) for event in events]
    try:
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for wait in waits:
            wait.cancel()
