"""Learns what became of the appends that were pending when their leases were lost."""

import asyncio
import random

from ._doors import FIRST_PAUSE, LONGEST_PAUSE, Doors
from ._errors import DriftproofError, NoAnswerError
from ._outbox import Outbox
from ._tasks import Tasks, log
from .v1 import driftproof_pb2 as pb

MAX_SHARDS_PER_CALL = 4096


class Settling:
    """Under one token a number is bound to one batch, so a batch is stored exactly if it lies below the token's end."""

    def __init__(self, doors: Doors) -> None:
        self.tasks = Tasks()
        self.epoch = 0  # in which the session was opened
        self._doors = doors
        self._outboxes: list[Outbox] = []

    @property
    def pending(self) -> bool:
        return bool(self._outboxes)

    def add(self, outbox: Outbox) -> None:
        if not any(batch.sent for batch in outbox.waiting):
            outbox.give_up(settled=True)
            return
        if not self._outboxes:
            self.tasks.start(self._run())
        self._outboxes.append(outbox)

    def give_up(self) -> None:
        self.tasks.cancel()
        outboxes, self._outboxes = self._outboxes, []
        for outbox in outboxes:
            outbox.give_up(settled=False)

    async def _run(self) -> None:
        try:
            await self._settle()
        except Exception as error:
            if not isinstance(error, DriftproofError):
                log.exception("the outcome of some appends could not be learned")
            self.give_up()

    async def _settle(self) -> None:
        pause = FIRST_PAUSE
        while asked := self._outboxes[:MAX_SHARDS_PER_CALL]:
            request = pb.SettleRequest(leases=[pb.LeaseRef(shard_id=o.shard_id, token=o.token) for o in asked])
            request.epochs.extend([self.epoch] * len(asked))
            try:
                door = await self._doors.watch.door()
                reply = pb.SettleResponse.FromString(await self._doors.ask(door, "Settle", request))
            except NoAnswerError:  # their storage set may have stopped, so those that were left out go first
                self._outboxes = self._outboxes[len(asked) :] + asked
                await asyncio.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, LONGEST_PAUSE)
                continue
            answers = list(zip(asked, reply.settlements, strict=True))
            del self._outboxes[: len(asked)]
            for outbox, settlement in answers:
                if settlement.ended:
                    outbox.settle(settlement)
                else:
                    self._outboxes.append(outbox)
            if self._outboxes:
                await asyncio.sleep(0.025)
