"""Counts into many shards as fast as it can, and prints its progress. When its input ends, it checks every stream."""

import asyncio
import sys

import driftproof


async def main() -> None:
    async with driftproof.Client(lease=60) as client:
        leases = await asyncio.gather(*(client.acquire(f"flood/{i}") for i in range(64)))
        stopping = asyncio.create_task(asyncio.to_thread(sys.stdin.read))

        async def count(lease: driftproof.Lease) -> None:
            while not stopping.done():
                for _ in range(300):
                    await lease.send(b"%d of %s" % (lease.next, lease.shard.encode()), cursor=b"%d" % lease.next)
                await lease.flush()
                if lease is leases[0]:
                    print("stored", flush=True)

        await asyncio.gather(*map(count, leases))
        seen = dict.fromkeys((lease.shard for lease in leases), 0)
        async for page in client.feed("flood/"):
            for e in page.events:
                seen[e.shard] += 1
                assert (e.seq, e.data) == (seen[e.shard], b"%d of %s" % (e.seq, e.shard.encode())), e
        for lease in leases:
            assert seen[lease.shard] == lease.next - 1 == int((await client.describe(lease.shard)).cursor)
        print(sum(seen.values()), "events are right", file=sys.stderr)


asyncio.run(main())
