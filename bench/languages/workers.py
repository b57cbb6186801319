"""The Python workers of main.go. The argument is their number, or "flood"."""

import asyncio
import os
import random
import sys
import time

import driftproof

EVENT = os.urandom(200)


async def work(lease: driftproof.Lease, waits: list[float]) -> None:
    async def append(due: float) -> None:
        await lease.append(EVENT)
        waits.append(time.monotonic() - due)

    due = time.monotonic()
    async with asyncio.TaskGroup() as appends:
        while True:
            due += random.expovariate(12.5)
            await asyncio.sleep(due - time.monotonic())
            appends.create_task(append(due))


async def fleet(size: int) -> None:
    clients = [await driftproof.Client().connect() for _ in range(size)]
    waits: list[float] = []
    async with asyncio.TaskGroup() as tasks:
        for i, client in enumerate(clients):
            tasks.create_task(work(await client.acquire(f"{os.getpid()}-{i}"), waits))
        while True:
            print(len(waits), round(1000 * max(waits, default=0)), flush=True)
            waits.clear()
            await asyncio.sleep(0.1)


async def flood() -> None:
    async with driftproof.Client() as client:
        leases = await asyncio.gather(*(client.acquire(f"flood-{i}") for i in range(1000)))
        began, events = time.monotonic(), 0
        while time.monotonic() - began < 5:
            for lease in leases:
                await lease.send(EVENT)
            events += len(leases)
        for lease in leases:
            await lease.flush()
        print(f"{events / (time.monotonic() - began):.0f} events/s")


asyncio.run(flood() if sys.argv[1] == "flood" else fleet(int(sys.argv[1])))
