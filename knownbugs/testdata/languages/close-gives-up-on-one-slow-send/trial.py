"""A Python producer with a lease time of 3 s sends 1 MB over a link of 1 Mbit/s, and closes. In the control it makes 100 calls of that."""

from harness import *

WORKER = """
import asyncio, driftproof, os
async def main():
    client = await driftproof.Client(lease=3).connect()
    producer = await client.producer("arrivals")
    for _ in range(CALLS):
        await producer.send(os.urandom(1_000_000 // CALLS))
    try:
        await client.close()
        print("the close succeeded", flush=True)
    except driftproof.DriftproofError as error:
        print("the close failed:", error, flush=True)
asyncio.run(main())
"""

c = Cluster()
c.must("inbox", "create", "arrivals", "--partitions", 1)
for rule in (
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:1 htb rate 1mbit",
    *(f"tc filter add dev lo parent 1: u32 match ip dport {7400 + i} 0xffff flowid 1:1" for i in range(3)),
):
    subprocess.run(rule.split(), check=True)
c.python("worker", WORKER.replace("CALLS", "100" if CONTROL else "1"))
said("worker", "the close")
verdict("failed" in log("worker"), log("worker").splitlines()[-1])
