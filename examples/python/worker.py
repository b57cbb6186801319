"""A worker that stores each item of its shards once, in order, however it crashes or pauses."""

import argparse
import asyncio
import logging
from pathlib import Path

import driftproof


async def handle(lease: driftproof.Lease) -> None:
    """Copy a shard's source into its stream. Here the source just counts."""
    position = int(lease.cursor or b"0")  # from the grant, never from memory
    while not lease.draining:
        position += 1
        seq = await lease.append(b"scan %d" % position, cursor=b"%d" % position)
        logging.info("stored %s token %d number %d", lease.shard, lease.token, seq)
        await asyncio.sleep(0.05)


async def main(pool: str, lease_ms: int) -> None:
    async with driftproof.Client(lease=lease_ms / 1000, identity_dir=Path.home() / ".cache/driftproof") as client:
        await client.work(pool, handle, stop=driftproof.stop_on_signals())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool")
    parser.add_argument("--lease-ms", type=int, default=10_000)
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    asyncio.run(main(args.pool, args.lease_ms))
