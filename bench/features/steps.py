"""Does one job of main.go with the Python client."""

import asyncio
import base64
import os
import sys
import time

import driftproof

addr, step, name = sys.argv[1:4]
n, size = map(int, sys.argv[4:])
TEXT = base64.b64encode(os.urandom(12 << 20))


def message(i: int) -> driftproof.Message:
    at = i * size % (15 << 20)
    return driftproof.Message(f"parcel-{i}", TEXT[at : at + size])


async def run(client: driftproof.Client) -> float:
    began, left, stop = time.monotonic(), n, asyncio.Event()

    async def consume(share: driftproof.Share) -> None:
        nonlocal began, left
        began = time.monotonic()
        async for page in share.pages():
            if (left := left - len(page.events)) <= 0:
                stop.set()

    def place(e: driftproof.Event) -> list[tuple[int, driftproof.Message]]:
        if e.seq == n:
            stop.set()
        return [(e.seq % 16, driftproof.Message(e.subject, e.data))]

    async def copy(block: driftproof.Block) -> None:
        nonlocal began
        began = time.monotonic()
        await block.read_inbox(f"{name}/in", place)

    match step:
        case "publish" | "append":
            to = await (client.producer(f"{name}/in") if step == "publish" else client.acquire(f"{name}/own"))
            for i in range(n):
                await to.send(message(i))
            await to.flush()
        case "publish-one":
            producer = await client.producer(f"{name}/in")
            for i in range(n):
                await producer.publish(message(i))
        case "read":
            assert len([None async for _ in client.read(f"{name}/in/0")]) >= n
        case "feed":
            assert sum([len(page.events) async for page in client.feed(f"{name}/in/")]) >= n
        case "lookup":
            for i in range(n):
                assert [e async for page in client.feed(f"{name}/in/", subject=f"parcel-{i}") for e in page.events]
        case "group":
            await client.consume(f"{name}/group", consume, stop=stop)
        case "inbox":
            await client.work_blocks(f"{name}/out", copy, stop=stop)
        case "follow":
            delays = []
            async for e in client.read(f"{name}/live", last=1, follow=True):
                delays.append(time.time() - int(e.data) / 1e6)
                if len(delays) == n:
                    return sum(delays)
    return time.monotonic() - began


async def main() -> None:
    async with driftproof.Client(addr, discover=False, use_env=False) as client:
        print(f"{await run(client):f}")


asyncio.run(main())
