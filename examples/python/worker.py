"""A worker that stores each item of its shards once, in order, however it crashes or pauses."""

import argparse
import asyncio
import logging
import os
import signal
import socket

from doors import Doors
from session import Lease, Session


async def handle(lease: Lease) -> None:
    """Copy a shard's source into its stream. Here the source just counts."""
    position = int(lease.cursor or b"0")  # from the grant, never from memory
    logging.info("granted %s token %d", lease.shard, lease.token)
    try:
        while not lease.draining:
            position += 1
            seq = await lease.append(b"%d" % position, b"scan %d" % position)
            logging.info("stored %s token %d number %d", lease.shard, lease.token, seq)
            await asyncio.sleep(0.05)
    finally:
        logging.info("stopped %s token %d", lease.shard, lease.token)


async def main(pool: str, lease_ms: int) -> None:
    doors, stop = Doors(), asyncio.Event()

    def drain(signum: signal.Signals) -> None:
        stop.set()
        asyncio.get_running_loop().remove_signal_handler(signum)  # a second one ends the process

    for signum in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signum, drain, signum)
    while not stop.is_set():
        await Session(doors, handle).work(pool, f"{socket.gethostname()}:{os.getpid()}", lease_ms, stop)
        logging.info("the session ended")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool")
    parser.add_argument("--lease-ms", type=int, default=10_000)
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    asyncio.run(main(args.pool, args.lease_ms))
