"""Small tools for asyncio."""

import asyncio
import contextlib
import inspect
import logging
import sys
import types
from collections.abc import Awaitable, Callable, Coroutine, Generator
from typing import Any, TypeVar

from ._errors import DriftproofError

log = logging.getLogger("driftproof")

T = TypeVar("T")
F = TypeVar("F", bound=Callable[..., Coroutine[Any, Any, Any]])


def now() -> float:
    return asyncio.get_running_loop().time()


def start_task(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Is `create_task`, but never runs the work inside its caller, as a loop with an eager task factory would."""
    return asyncio.Task(work, loop=asyncio.get_running_loop())


class Tasks:
    """Keeps background tasks alive, so that they can be awaited or cancelled together."""

    def __init__(self) -> None:
        self._running: set[asyncio.Task[Any]] = set()

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = start_task(work)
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


def coroutine_function(function: F) -> F:
    """Have a function that returns a coroutine pass for an `async def`, or frameworks would call it and never await."""
    if sys.version_info >= (3, 12):
        inspect.markcoroutinefunction(function)
    elif sys.implementation.name == "cpython":  # 3.11 tells by this flag alone, which does not change how the code runs
        function.__code__ = function.__code__.replace(co_flags=function.__code__.co_flags | inspect.CO_COROUTINE)
    return function


class Unwithdrawn(Coroutine[Any, Any, T]):
    """A coroutine that calls `instead` if its task is cancelled before its first step, as by `wait_for(..., 0)`.

    A native one cannot notice that. This is a proxy of one, since some callers await only what `inspect` knows as such.
    """

    def __init__(self, work: Coroutine[Any, Any, T], instead: Callable[[], None]) -> None:
        self._work = work
        self._instead: Callable[[], None] | None = instead

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return types.CoroutineType

    def __getattr__(self, name: str) -> Any:
        return getattr(self._work, name)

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


class Unbegun:
    """The calls of one lease or producer whose events go on if they are cancelled, and whose tasks have not run yet."""

    def __init__(self) -> None:
        self.refusal: DriftproofError | None = None  # the first of a call that was cancelled before then
        self._calls: set[object] = set()
        self._cancelled = 0

    def call(self, work: Callable[[], Awaitable[T]], instead: Callable[[], object]) -> Coroutine[Any, Any, T]:
        """Return the call's coroutine. `instead` must take its events without waiting, or raise their refusal."""

        async def run() -> T:
            self._calls.discard(call)
            return await work()

        def cancelled() -> None:
            self._calls.discard(call)
            self._cancelled += 1
            try:
                instead()
            except DriftproofError as refusal:
                self.refusal = self.refusal or refusal

        self._calls.add(call := object())
        return Unwithdrawn(run(), cancelled)

    async def cover(self, flush: Callable[[], Awaitable[T]]) -> T:
        """Flush, and again if a call that was cancelled just before has only then given its events."""
        unbegun, cancelled = bool(self._calls), self._cancelled
        result = await flush()
        if unbegun:
            await asyncio.sleep(0)
            if self._cancelled > cancelled:
                result = await flush()
        return result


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
    main, side = start_task(work), start_task(helper)
    try:
        await asyncio.wait([main, side], return_when=asyncio.FIRST_COMPLETED)
        if side.done():
            side.result()
        await main
    finally:
        main.cancel()
        side.cancel()


async def wait_for_either(*events: asyncio.Event) -> None:
    waits = [start_task(event.wait()) for event in events]
    try:
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for wait in waits:
            wait.cancel()
