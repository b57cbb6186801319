"""70 calls of one Python client wait for a shard, and then one of another client does. In the control there are 60."""

from harness import *

WORKER = """
import asyncio, driftproof
async def main():
    holder, shared, late = [await driftproof.Client().connect() for _ in range(3)]
    held, turns = await holder.acquire("s"), []
    async def wait(client):
        lease = await client.acquire("s")
        turns.append(client)
        await lease.release()
    calls = [asyncio.create_task(wait(shared)) for _ in range(EARLIER)]
    await asyncio.sleep(3)
    calls.append(asyncio.create_task(wait(late)))
    await asyncio.sleep(1)
    await held.release()
    await asyncio.gather(*calls)
    print("the latest waiter overtook", EARLIER - turns.index(late), flush=True)
asyncio.run(main())
"""

Cluster().python("worker", WORKER.replace("EARLIER", "60" if CONTROL else "70"))
said("worker", "overtook")
verdict("overtook 0" not in log("worker"), log("worker").splitlines()[0])
