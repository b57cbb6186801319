"""Finds out which certificates are revoked before a new client sends its key, by the rules of the Go client.

See journal/asking-before-the-key.md.
"""

import asyncio
import random
import socket
from collections.abc import Callable, Iterable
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
    listed: bool  # and not given
    asks: int = 0
    running: int = 0
    answer: Bulletin | None = None
    failure: Exception = field(default_factory=TimeoutError)


class Inquiry:
    def __init__(self, directory: Directory) -> None:
        self._directory, self._revoked = directory, directory.revoked.holders
        self._sources: list[_Source] = []
        self._crowd = 0.0  # for how long the doors say that they may be busy
        self._add(directory.access.addrs, listed=False)
        # A single address has nobody to vouch for it, and is asked only where the doors are.
        self._enough = min(len(self._sources) // 2 + 1, _MOST_ANSWERS) if len(self._sources) > 1 else 0

    def _add(self, addrs: Iterable[str], listed: bool) -> None:
        fresh = sorted({*addrs} - {source.addr for source in self._sources})
        random.shuffle(fresh)
        if listed:
            fresh = [addr for addr in fresh if not self._directory.access.objection(addr)][:_MOST_ANSWERS]
        self._sources += (_Source(addr, listed) for addr in fresh)

    def _counted(self) -> list[Bulletin]:
        """Return the answers of given addresses, and of the other nodes that stand in for the rest."""
        counted: list[Bulletin] = []
        for source in self._sources:
            if answer := source.answer:
                is_new = all(b.signer != answer.signer and b.cluster == answer.cluster for b in counted)
                if not source.listed or (is_new and answer.signer not in self._revoked):
                    counted.append(answer)
        return counted

    @property
    def unanswered(self) -> list[str]:
        asked = (source for source in self._sources if self._enough and source.asks and not source.answer)
        return [source.addr for source in asked if not source.running or self._crowd < _ASK_GAP]

    def about(self, cluster: str) -> Bulletin | None:
        """Return an answer whose list of doors the client can go by."""
        fit = (b for b in self._counted() if b.current and b.cluster == cluster and b.signer not in self._revoked)
        return next(fit, None)

    async def run(self, waiting_for: Callable[[str], None]) -> None:
        if not self._enough and not self._directory.discover:
            return
        began, asked_at, pause = now(), now(), 0.0
        running: set[asyncio.Task[None]] = set()
        try:
            while open_sources := [source for source in self._sources if not source.answer]:
                counted, source = len(self._counted()), min(open_sources, key=lambda source: source.asks)
                failed = {each.addr: each.failure for each in open_sources if not each.listed}
                rest_refuse = all(isinstance(error, ConnectionRefusedError) for error in failed.values())
                if counted and (counted >= self._enough or rest_refuse):
                    return
                due = asked_at + _ASK_GAP + self._crowd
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
                if not answer and self._enough:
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
        if not answer or source.answer or (source.listed and not answer.current):
            return
        source.answer, self._crowd = answer, max(self._crowd, min(answer.crowd, _ASK_LIMIT))
        self._revoked.update(answer.said["revoked"])
        if not source.listed and self._directory.discover:
            self._add(answer.said["server"], listed=True)
            self._add(answer.said["door"], listed=True)
