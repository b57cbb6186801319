"""A Python worker with a lease of 3 s sends an event while its set is stopped, and closes. In the control the set runs."""

from harness import *

WORKER = """
import asyncio, driftproof, sys
async def main():
    client = await driftproof.Client(lease=3).connect()
    lease = await client.acquire("s")
    await lease.append(b"one")
    print("ready")
    await asyncio.to_thread(sys.stdin.read)
    await lease.send(b"two")
    print("closing")
    await client.close()
asyncio.run(main())
"""

c = Cluster(sets=1)
time.sleep(2)
c.must("set", "add", *(f"{4 + i}=127.0.0.1:{7650 + i}" for i in range(3)))
c.must("set", "drain", 0)
worker = c.python("worker", WORKER, stdin=subprocess.PIPE)
said("worker", "ready")
for node in c.nodes:
    if node.startswith("storage") and not CONTROL:
        c.kill(node)
worker.stdin.close()
said("worker", "closing")
ended = until(lambda: worker.poll() is not None, 45)
verdict(not ended, "the close has ended" if ended else "the close still waits after 15 lease times")
