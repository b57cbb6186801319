"""The Python workers of main.go."""

import asyncio
import os
import random
import sys
import time

import driftproof

EVENT_BYTES = 200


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
    async with driftproof.Client() as client:
        leases = await asyncio.gather(*(client.acquire(f"flood-{i}") for i in range(1000)))
        began, events = time.monotonic(), 0
        while time.monotonic() - began < 5:
            for lease in leases:
                await lease.send(event)
            events += len(leases)
        for lease in leases:
            await lease.flush()
        print(f"{events / (time.monotonic() - began):.0f} events/s")


match sys.argv[1:]:
    case ["fleet", *rates]:
        asyncio.run(fleet(rates))
    case ["flood", size]:
        asyncio.run(flood(int(size)))
    case [job, name]:
        asyncio.run(catch_up(job, name))
