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


def granted(shard, lease, cursor, **fields):
    record("grant", Shard=shard, Token=lease.token, Cursor=cursor.decode(), **fields)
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
    """Appends until the lease drains or the turn is over, or an append fails."""
    granted(lease.shard, lease, lease.cursor, Began=asked, Seq=lease.next)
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
            return
        await asyncio.sleep((position - first) / SETTINGS["rate"])


async def write_block(block):
    name = f"{SETTINGS['blockPool']}/block/{block.index}"
    granted(name, block, block.cursor)
    position, serial = int((block.cursor or b"0").split()[0]), itertools.count(1)
    while not block.draining:
        first, calls = position, []
        for _ in range(random.randint(1, 4)):
            whole, parts, items = new_id(), [], []
            for shard in random.sample(block.shards, random.randint(0, len(block.shards))):
                part, count = new_id(), random.randint(1, 20)
                record("send", Shard=f"{SETTINGS['blockPool']}/{shard}", Token=block.token, Batch=part, Whole=whole, Count=count)
                parts.append(part)
                items += [(shard, payload(part, i)) for i in range(count)]
            position += len(items)
            cursor = f"{position} {whole}"
            record("batch", Shard=name, Token=block.token, Batch=whole, Seq=next(serial), Cursor=cursor)
            calls.append(outcome([whole, *parts], block.append(*items, cursor=cursor.encode())))
        if not all(await asyncio.gather(*calls)):
            return
        await asyncio.sleep((position - first) / SETTINGS["rate"] / len(block.shards))


def spans_of(events):
    """Joins events as payload.go does. To keep up, it checks the bytes of only each span's first."""
    streams = {}
    for event in events:
        name, number, _ = event.data.split(b" ", 2)
        batch, index, spans = name.decode(), int(number), streams.setdefault(event.shard, [])
        last = spans[-1] if spans else {"Batch": None}
        if last["Batch"] == batch and (last["Seq"] + last["Count"], last["Index"] + last["Count"]) == (event.seq, index):
            last["Count"] += 1
            continue
        sound = batch.endswith("+") or event.data == payload(batch, index)
        spans.append({"Seq": event.seq, "Count": 1, "Token": event.token, "Index": index, "Batch": batch if sound else "garbled"})
    return streams


async def read_share(share):
    name, turn, count = f"{SETTINGS['group']}/{share.index}", new_id(), 0
    granted(name, share, b"")
    async for page in share.pages():
        count += 1
        for shard, spans in spans_of(page.events).items():
            record("read", Pass=turn, Share=name, Token=share.token, Count=count, Shard=shard, Spans=spans)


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
    while not stop.is_set():
        lease = await client.acquire(SETTINGS["steady"])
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


# A relay does as worker_relay.go does, and also reads the pool's streams.


async def send_up_to(producer, inbox, end, forged=0):
    for n in range(producer.next, end):
        await producer.send(driftproof.Message(str(n % SETTINGS["subjects"]), b"forged 0" if n == forged else f"{producer.id} {n}".encode()))
    await producer.flush()
    if not forged:
        record("published", Shard=inbox, Producer=producer.id, Seq=end)


def is_conflict(error):
    return isinstance(getattr(error, "reason", error), driftproof.ConflictError)


async def replay(client, inbox):
    name, part = new_id(), random.randint(2, 41)
    whole = part + random.randint(0, 19)
    for end in part, whole:
        await send_up_to(await client.producer(inbox, id=name), inbox, end)
    try:
        await send_up_to(await client.producer(inbox, id=name), inbox, whole + random.randint(0, 2), random.randint(1, whole - 1))
        record("probe", Check="inbox-forged", Note=f"other events were confirmed under the numbers of {name}")
    except driftproof.DriftproofError as error:
        if not is_conflict(error):
            raise
        record("probe", Check="inbox-forged")


async def publish(client, inbox, named):
    while True:
        began = time.time_ns()
        try:
            producer = await (client.producer(inbox, id=SETTINGS["name"], resume=True) if named else client.producer(inbox))
            while True:
                await asyncio.sleep(0.05)
                await send_up_to(producer, inbox, producer.next + random.randint(1, 20))
                if named and random.randrange(20) == 0:
                    await replay(client, inbox)
        except driftproof.DriftproofError as error:
            if not is_conflict(error):
                raise
            record("upset", Began=began, Check="worker-errors", Note=str(error))


async def copy(block):
    def place(event):
        return [(block.shards[0], driftproof.Message(event.subject, b"%s %d" % (event.data, event.seq)))]

    try:
        await block.read_inbox(SETTINGS["relays"][0], place)
        record("probe", Check="relay")
    except driftproof.DriftproofError as error:
        excused = isinstance(getattr(error, "reason", error), (driftproof.LostError, driftproof.ClosedError))
        record("probe", Check="relay", Note="" if excused else repr(error))
        raise


async def read_ends(client):
    while True:
        await asyncio.sleep(0.1)
        began, shard = time.time_ns(), f"{SETTINGS['pool']}/{random.randrange(SETTINGS['poolShards'])}"
        events = [event async for event in client.read(shard, last=random.randint(1, 40))]
        record("read", Pass=new_id(), Began=began, Shard=shard, Spans=spans_of(events).get(shard, []), Complete=True)


async def follow_feed(client):
    turn = new_id()
    async for page in client.feed(SETTINGS["pool"] + "/", from_now=True, follow=True, shares=4, share=random.randrange(4)):
        for shard, spans in spans_of(page.events).items():
            record("read", Pass=turn, Shard=shard, Spans=spans, Note="feed")


async def relay(client, stop):
    plain, counted = SETTINGS["relays"]
    async with asyncio.TaskGroup() as group:
        endless = [publish(client, plain, not SETTINGS["earlier"]), publish(client, counted, False), read_ends(client), follow_feed(client)]
        tasks = [group.create_task(job) for job in endless]
        await may_give_up(client.work_blocks(plain + SETTINGS["copySuffix"], copy, stop=stop), stop)
        for task in tasks:
            task.cancel()


def slow_clock():
    return time.clock_gettime(time.CLOCK_BOOTTIME) * 0.9


async def work(stop):
    async with driftproof.Client(lease=SETTINGS["leaseMs"] / 1000, worker=SETTINGS["name"], clock=slow_clock, connect_timeout=3600) as client:
        if "steady" in SETTINGS:
            await keep_steady(client, stop)
        elif SETTINGS["relay"]:
            await relay(client, stop)
        else:
            jobs = [
                client.work(SETTINGS["pool"], write, stop=stop),
                client.work_blocks(SETTINGS["blockPool"], write_block, stop=stop),
                client.consume(SETTINGS["group"], read_share, stop=stop),
            ]
            await asyncio.gather(compete(client, stop), *(may_give_up(job, stop) for job in jobs))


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
