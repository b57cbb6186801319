"""The audit's worker for the Python client. It does as worker.go does, and records in the same way."""

import asyncio
import itertools
import json
import os
import random
import sys
import time

import driftproof

SETTINGS = json.loads(sys.argv[1])
RECORD = os.open(SETTINGS["record"], os.O_WRONLY | os.O_APPEND)
MASK = (1 << 64) - 1
ids = itertools.count(1)
watchers = set()


def record(kind, **fields):
    os.write(RECORD, json.dumps({"Kind": kind, "Who": SETTINGS["who"], "At": time.time_ns(), **fields}).encode() + b"\n")


def new_id():
    return f"{SETTINGS['who']}.{next(ids)}"


def payload(batch, index):
    data = bytearray(f"{batch} {index} ".encode())
    x = 14695981039346656037
    for byte in data:
        x = (x ^ byte) * 1099511628211 & MASK
    for _ in range(100 + x % 200 - len(data)):
        x = (x * 6364136223846793005 + 1442695040888963407) & MASK
        data.append(97 + (x >> 60))
    return bytes(data)


async def watch(shard, lease):
    while True:
        asked = time.time_ns()
        if lease.held:
            record("held", Began=asked, Shard=shard, Token=lease.token)
        elif lease.draining:
            return
        await asyncio.sleep(0.02)


def granted(shard, lease, **fields):
    record("grant", Shard=shard, Token=lease.token, Cursor=lease.cursor.decode(), **fields)
    task = asyncio.create_task(watch(shard, lease))
    watchers.add(task)
    task.add_done_callback(watchers.discard)


async def outcome(batches, call):
    """Records what became of an append, and says whether it was stored."""
    try:
        result = {"Outcome": "stored", "Seq": await call or 0}
    except driftproof.AppendError as error:
        result = {"Outcome": "not stored" if isinstance(error, driftproof.NotStoredError) else "unknown", "Note": str(error)}
    for batch in batches:
        record("result", Batch=batch, **result)
    return result["Outcome"] == "stored"


async def send_and_flush(lease, *events, cursor):
    first = await lease.send(*events, cursor=cursor)
    await lease.flush()
    return first


async def write(lease, asked=0, over=lambda: False):
    """Appends until the lease drains or the turn is over, and says whether all was stored."""
    granted(lease.shard, lease, Began=asked, Seq=lease.next)
    position = int(lease.cursor or b"0")
    while not lease.draining and not over():
        depth, first, calls = random.randint(1, 4), position, []
        for _ in range(depth):
            batch, count = new_id(), random.randint(1, 20)
            position += count
            cursor = "" if lease.index is None else str(position)
            record("send", Shard=lease.shard, Token=lease.token, Batch=batch, Count=count, Cursor=cursor)
            events = [payload(batch, i) for i in range(count)]
            call = send_and_flush(lease, *events, cursor=cursor.encode()) if depth == 1 else lease.append(*events, cursor=cursor.encode())
            calls.append(outcome([batch], call))
        if not all(await asyncio.gather(*calls)):
            return False
        await asyncio.sleep((position - first) / SETTINGS["rate"])
    return True


async def handle(lease):
    await write(lease)


async def compete(client, stop):
    while not stop.is_set():
        asked = time.time_ns()
        try:
            async with asyncio.timeout(3):
                lease = await client.acquire(random.choice(SETTINGS["named"]))
        except (TimeoutError, driftproof.LostError):
            continue
        end = time.monotonic() + random.uniform(0.02, 1.2)
        await write(lease, asked, lambda end=end: stop.is_set() or time.monotonic() > end)
        try:
            await lease.release()
        except driftproof.DriftproofError:
            pass  # the record has the outcome of every append


async def keep_steady(client, stop):
    async with await client.acquire(SETTINGS["steady"]) as lease:
        await write(lease, over=stop.is_set)
        if not stop.is_set():
            record("lost", Shard=lease.shard, Token=lease.token)


async def may_give_up(call, stop):
    async def told_at():
        await stop.wait()
        return time.time_ns()

    told = asyncio.create_task(told_at())
    try:
        await call
    except driftproof.UnavailableError:
        if not stop.is_set():
            raise
        record("gave up", Began=await told, Lease=SETTINGS["leaseMs"] * 1_000_000)


def slow_clock():
    return time.clock_gettime(time.CLOCK_BOOTTIME) * 0.9


async def work(stop):
    async with driftproof.Client(lease=SETTINGS["leaseMs"] / 1000, worker=SETTINGS["name"], clock=slow_clock, connect_timeout=3600) as client:
        if "steady" in SETTINGS:
            await keep_steady(client, stop)
        else:
            await asyncio.gather(may_give_up(client.work(SETTINGS["pool"], handle, stop=stop), stop), compete(client, stop))


async def main():
    stop = driftproof.stop_on_signals()
    asyncio.get_running_loop().call_later(SETTINGS["forMs"] / 1000, stop.set)
    await may_give_up(work(stop), stop)
    record("stop")


try:
    asyncio.run(main())
except Exception as failure:
    record("probe", Check="worker-errors", Note=repr(failure))
    raise
