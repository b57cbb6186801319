"""Finds out which certificates are revoked before a new client sends its key, by the rules of the Go client.

Only the given addresses count, since a revoked node would list another. See journal/asking-before-the-key.md.
"""

import asyncio
import random
import socket
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from ._bulletin import Bulletin, ask_in_the_clear, ask_over_tls
from ._directory import Directory
from ._names import NEXT_IP_AFTER
from ._tasks import Tasks, now, start_task

# A new client needs the answers of most addresses, or _MOST_ANSWERS, since some may be revoked nodes.
_MOST_ANSWERS, _ASK_GAP, _ASK_LIMIT = 3, 0.5, 10.0
_ASK_AGAIN = 1.0  # more, before it adds a question to one that is under way
# A pause grows with the wait so far, so that the tries of a whole fleet soon cost less than the doors can serve.
_LONGEST_PAUSE, _LONGEST_PAUSE_IF_REFUSED = 60.0, 2.0


@dataclass
class _Source:
    addr: str
    asks: int = 0
    running: int = 0
    answer: Bulletin | None = None
    failure: Exception = field(default_factory=TimeoutError)


class Inquiry:
    def __init__(self, directory: Directory, again: Sequence[str] = ()) -> None:
        """A running client asks again: these doors in turn, until one that hears a leader has answered."""
        self._directory, self._revoked, self._again = directory, directory.revoked.holders, again
        self._sources = [_Source(addr) for addr in set(directory.access.addrs)]
        random.shuffle(self._sources)
        self._crowd = 0.0  # for how long the doors say that they may be busy
        # A single address has nobody to vouch for it, and is asked only where the doors are.
        self._enough = min(len(self._sources) // 2 + 1, _MOST_ANSWERS) if len(self._sources) > 1 else 0
        self._gap = _ASK_GAP
        if again:
            self._gap = min(_ASK_GAP, directory.lease / 6 / len(again))
            self._sources, self._enough = [_Source(addr) for addr in again], 0

    @property
    def unanswered(self) -> list[str]:
        asked = (source for source in self._sources if self._enough and source.asks and not source.answer)
        return [source.addr for source in asked if not source.running or self._crowd < _ASK_GAP]

    def about(self, cluster: str) -> Bulletin | None:
        """Return an answer whose list of doors the client can go by."""
        answers = (source.answer for source in self._sources if source.answer)
        fit = (b for b in answers if b.current and b.cluster == cluster and b.signer not in self._revoked)
        return next(fit, None)

    async def run(self, waiting_for: Callable[[str], None]) -> None:
        if not (self._enough or self._again or self._directory.discover):
            return
        began, asked_at, pause = now(), now(), 0.0
        running: set[asyncio.Task[None]] = set()
        try:
            while open_sources := [source for source in self._sources if not source.answer]:
                counted = len(self._sources) - len(open_sources)
                source = min(open_sources, key=lambda source: source.asks)
                failed = {each.addr: each.failure for each in open_sources}
                rest_refuse = all(isinstance(error, ConnectionRefusedError) for error in failed.values())
                if counted and (counted >= self._enough or rest_refuse):
                    return
                due = asked_at + self._gap + self._crowd
                if self._enough:
                    due += _ASK_AGAIN + 2 * pause if source.running else pause if source.asks else 0
                    reasons = "; ".join(f"{addr}: {str(why) or 'no answer'}" for addr, why in sorted(failed.items()))
                    waiting_for(f"too few addresses say which certificates are revoked ({reasons})")
                elif source.asks and (not running or now() >= due):
                    return
                if now() >= due or (not source.asks and len(running) < max(self._enough - counted, 1)):
                    longest = _LONGEST_PAUSE_IF_REFUSED if rest_refuse else _LONGEST_PAUSE
                    asked_at, pause = now(), random.uniform(0, min((now() - began) / len(open_sources), longest))
                    source.asks, source.running = source.asks + 1, source.running + 1
                    running.add(start_task(self._ask(source)))
                elif running:
                    _, running = await asyncio.wait(running, timeout=due - now(), return_when=asyncio.FIRST_COMPLETED)
                else:
                    await asyncio.sleep(due - now())
        finally:
            for task in running:
                task.cancel()

    async def _ask(self, source: _Source) -> None:
        """Like gRPC, try a name's next address while the last is silent."""
        host, _, port = source.addr.rpartition(":")
        host, ca, tries = host.strip("[]").rstrip("."), self._directory.read_ca(), Tasks()
        errors: list[Exception] = []

        async def ask_at(ip: str, delay: float) -> None:
            await asyncio.sleep(delay)
            try:
                answer = await ask_in_the_clear(host, ip, int(port), ca)
                if not answer and (self._enough or self._again):
                    answer = await ask_over_tls(host, ip, int(port), ca)
            except (OSError, ValueError, OverflowError) as error:
                errors.append(error)
            else:
                self._take(source, answer)
                tries.cancel()

        try:
            async with asyncio.timeout(_ASK_LIMIT):
                for i, ip in enumerate(await self._directory.names.ips(source.addr)):
                    tries.start(ask_at(ip, i * NEXT_IP_AFTER))
                await tries.wait()
        except (OSError, ValueError) as error:
            errors.append(error)
        finally:
            tries.cancel()
        source.running -= 1
        # A name refuses only if all of its addresses do.
        unknown = socket.gaierror(f"cannot look up {host}")
        source.failure = min(errors, key=lambda error: isinstance(error, ConnectionRefusedError), default=unknown)

    def _take(self, source: _Source, answer: Bulletin | None) -> None:
        if not answer or source.answer:
            return
        if self._again:
            if answer.signer not in self._revoked and answer.cluster in ("", self._directory.cluster):
                self._revoked.update(answer.said["revoked"])
                source.answer = answer if answer.current else None
            return
        source.answer, self._crowd = answer, max(self._crowd, min(answer.crowd, _ASK_LIMIT))
        self._revoked.update(answer.said["revoked"])


async def ask_again(directory: Directory, addr: str) -> None:
    """Call this once an address has taken a connection, and before the key goes there.

    It takes at most 1.5 s, and at most a sixth of the lease.
    """
    if others := directory.doors_to_ask_again(addr):
        await Inquiry(directory, others).run(lambda _: None)
