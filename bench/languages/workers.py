"""The Python workers of main.go."""

import asyncio
import os
import random
import sys
import time

import driftproof

EVENT_BYTES = 200
FLOOD_SECONDS = 3


async def work(lease: driftproof.Lease, rate: float, waits: list[int]) -> None:
    async def append(seq: int, due: float) -> None:
        given = await lease.append(seq.to_bytes(8) + random.randbytes(EVENT_BYTES - 8))
        if given != seq:
            raise ValueError(f"event {seq} got the number {given}")
        waits.append(round(1e6 * (time.monotonic() - due)))

    seq, due = 0, time.monotonic()
    async with asyncio.TaskGroup() as appends:
        while True:
            seq, due = seq + 1, due + random.expovariate(rate)
            await asyncio.sleep(due - time.monotonic())
            appends.create_task(append(seq, due))


async def fleet(rates: list[str]) -> None:
    waits: list[int] = []
    async with asyncio.TaskGroup() as tasks:
        for i, rate in enumerate(rates):
            client = await driftproof.Client().connect()
            tasks.create_task(work(await client.acquire(f"{os.getpid()}-{i}"), float(rate), waits))
        while True:
            print(*waits, flush=True)
            waits.clear()
            await asyncio.sleep(0.1)


def check(event: driftproof.Event) -> int:
    if len(event.data) != EVENT_BYTES or int.from_bytes(event.data[:8]) != event.seq:
        raise ValueError(f"event {event.seq} has other bytes than were sent")
    return 1


async def catch_up(job: str, name: str) -> None:
    async with driftproof.Client() as client:
        began, count = time.monotonic(), 0
        if job == "read":
            async for event in client.read(name):
                count += check(event)
        else:
            async for page in client.feed(name):
                count += sum(map(check, page.events))
        print(count, round(1e6 * (time.monotonic() - began)))


async def flood(size: int) -> None:
    event = os.urandom(size)

    async def send(what: str, leases: list[driftproof.Lease], wait: bool = False) -> None:
        began, rounds = time.monotonic(), 0
        while time.monotonic() - began < FLOOD_SECONDS:
            for lease in leases:
                await (lease.append(event) if wait else lease.send(event))
            rounds += 1
        for lease in leases:
            if await lease.flush() != rounds + 1:
                raise ValueError(f"{lease.shard} does not have {rounds} events")
        print(f"{what}: {rounds * len(leases) / (time.monotonic() - began):.0f} events/s")

    async with driftproof.Client() as client:
        await send("one append at a time", [await client.acquire("lone")], wait=True)
        await send("send and flush, one shard", [await client.acquire("hot")])
        leases = await asyncio.gather(*(client.acquire(f"flood-{i}") for i in range(1000)))
        await send("send and flush, 1,000 shards", leases)


match sys.argv[1:]:
    case ["fleet", *rates]:
        asyncio.run(fleet(rates))
    case ["flood", size]:
        asyncio.run(flood(int(size)))
    case [job, name]:
        asyncio.run(catch_up(job, name))
