"""Puts the package under the conformance suite. clients/conformance/README.md describes the protocol."""

import asyncio
import base64
import contextlib
import json
import os
import socket
import sys
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import driftproof

KINDS: dict[type[Exception], str] = {
    driftproof.LostError: "lost",
    driftproof.ReleasedError: "released",
    driftproof.BusyError: "busy",
    driftproof.InvalidError: "invalid",
    driftproof.NotFoundError: "not_found",
    driftproof.TrimmedError: "trimmed",
    driftproof.UnauthenticatedError: "unauthenticated",
    driftproof.DeniedError: "denied",
    driftproof.WrongClusterError: "wrong_cluster",
    driftproof.UnavailableError: "unavailable",
    driftproof.ClosedError: "closed",
    driftproof.ConflictError: "conflict",
}


def say(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def describe(e: driftproof.Event) -> str:
    return f"{e.shard} {e.seq} {e.data.decode()}"


def compute(seconds: float) -> None:
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass


class Driver:
    producer: driftproof.Producer

    def __init__(self) -> None:
        self.connecting: asyncio.Task[driftproof.Client] | None = None
        self.leases: dict[str, driftproof.Lease] = {}
        self.stop = asyncio.Event()
        self.offset, self.calls, self.until_break = 0.0, 0, 0
        self.rate = float(os.environ.get("DRIVER_CLOCK_RATE", "1"))

    def clock(self) -> float:
        self.until_break -= 1
        if self.until_break == 0:
            say(stored="broken")
            raise MemoryError("this clock is meant to fail")
        return self.rate * time.monotonic() + self.offset

    async def connect(self) -> driftproof.Client:
        lease = int(os.environ["DRIVER_LEASE_MS"]) / 1000
        return await driftproof.Client(
            discover="DRIVER_DISCOVER" in os.environ, lease=lease, clock=self.clock
        ).connect()

    async def client(self) -> driftproof.Client:
        self.connecting = self.connecting or asyncio.create_task(self.connect())
        return await self.connecting

    async def fail_at_first(self, c: dict[str, Any]) -> None:
        self.calls += 1
        if self.calls <= c["fail"]:
            await asyncio.sleep(c["linger_ms"] / 1000)
            raise RuntimeError("this handler is meant to fail")

    async def handle_block(self, block: driftproof.Block, items: int, shift: int) -> None:
        n = start = int(block.cursor or b"0")
        while n < items and not block.draining:
            n += 1
            scans = [(block.shards[(n + i) % len(block.shards)] + shift, b"scan %d" % n) for i in range(n % 3)]
            await block.send(*scans, cursor=b"%d" % n)
            if n % 10 == 0 or n == items:
                say(stored=block.name, token=block.token, next=start + await block.flush() + 1)
        await block.wait_draining()

    async def read_inbox(self, block: driftproof.Block, c: dict[str, Any]) -> None:
        async def place(e: driftproof.Event) -> list[tuple[int, bytes]]:
            if e.data == b"flaky":
                await self.fail_at_first(c)
            if e.data == b"locked":
                with contextlib.suppress(asyncio.CancelledError, driftproof.DriftproofError):
                    await (await self.client()).acquire("lock")
                return []
            if e.data == b"slow":
                say(stored=block.name, seq=e.seq)
                with contextlib.suppress(asyncio.CancelledError):
                    await block.wait_draining()
                return []
            return [(block.shards.stop if e.data == b"misplaced" else block.shards.start, e.data)]

        try:
            await block.read_inbox(c["shard"], place)
        except driftproof.DriftproofError as error:
            say(stored=block.name, message=str(error))
            raise
        except RuntimeError:
            await self.read_inbox(block, c)

    async def handle_share(self, share: driftproof.Share, c: dict[str, Any]) -> None:
        pages = share.pages(max_events=c["items"])
        if c["own"]:
            position = base64.b64decode(c["position"]) if "position" in c else None
            pages = share.pages(position=position, max_events=c["items"])
        async for page in pages:
            await self.fail_at_first(c)
            await asyncio.sleep(len(page.events) * c["event_ms"] / 1000)
            events, missed = [describe(e) for e in page.events], [f"{m.shard} {m.before}" for m in page.missed]
            say(stored=share.name, token=share.token, events=events, missed=missed, caught_up=page.caught_up)

    async def handle(self, lease: driftproof.Lease, c: dict[str, Any]) -> None:
        await self.fail_at_first(c)
        if c["shard"]:
            async for _ in (await self.client()).read(c["shard"]):
                compute(c["event_ms"] / 1000)
        items = c["items"]
        n = int(lease.cursor or b"0")
        while n < items and not lease.draining:
            n += 1
            compute(c["event_ms"] / 1000)
            await lease.send(b"scan %d" % n + b" " * c["size"], cursor=b"%d" % n)
            if n % 10 == 0 or n == items or c["wait"]:
                say(stored=lease.shard, token=lease.token, next=await lease.flush())
        await lease.wait_draining()
        await asyncio.sleep(c["linger_ms"] / 1000)

    async def produce(self, c: dict[str, Any]) -> None:
        n = 1
        while n <= c["items"] or not c["items"]:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(c["event_ms"] / 1000 or None):
                    await self.producer.send(b"%d" % n + b" " * c["size"])
                say(stored="taken", seq=n)
                n += 1

    async def work_and_close(self, c: dict[str, Any]) -> None:
        async def handle(lease: driftproof.Lease) -> None:
            async with lease.until_draining():
                for _ in range(c["items"]):
                    await lease.send(b"scan")
                    await self.producer.send(b"scan")
                await client.close()

        client = await self.client()
        await client.work(c["pool"], handle)
        await client.close()

    async def do(self, c: dict[str, Any]) -> dict[str, object]:
        shard = c.get("shard", "")
        events, cursor = [e.encode() for e in c.get("events", [])], c.get("cursor", "").encode()
        match c["op"]:
            case "acquire":
                lease = self.leases[shard] = await (await self.client()).acquire(shard, wait=c.get("wait", False))
                return {"token": lease.token, "next": lease.next, "cursor": lease.cursor.decode()}
            case "held":
                return {"held": self.leases[shard].held}
            case "append":
                return {"seq": await self.leases[shard].append(*events, cursor=cursor)}
            case "send":
                await self.leases[shard].send(*events, cursor=cursor)
            case "flush":
                return {"next": await self.leases[shard].flush()}
            case "flood":
                lease, event = self.leases[shard], b"x" * c["size"]
                for _ in range(c["items"]):
                    await lease.send(event)
                return {"next": await lease.flush()}
            case "release":
                await self.leases[shard].release()
            case "read" | "follow" | "slow_read":
                events, mark, follow = [], c.get("mark", ""), c["op"] == "follow"
                since = datetime.fromtimestamp(c["since_ms"] / 1000, UTC) if c.get("since_ms") else None
                async for e in (await self.client()).read(
                    shard, start=c.get("from", 0), mark=mark, since=since, subject=c.get("subject", ""), follow=follow
                ):
                    events.append(e.data.decode())
                    mark = e.mark
                    if len(events) == c.get("items"):
                        break
                    if c["op"] != "read":
                        say(stored=shard, seq=e.seq)
                    if c["op"] == "slow_read" and len(events) > c["shift"]:
                        await self.stop.wait()
                return {"events": events, "mark": mark}
            case "slow_feed":
                seq = 1
                async for page in (await self.client()).feed(shard):
                    seq += len(page.events)
                    say(stored=shard, seq=seq)
                    await self.stop.wait()
                return {"next": seq}
            case "feed":
                feed = (await self.client()).feed(c.get("prefix", ""), position=base64.b64decode(c.get("position", "")))
                pages = [page async for page in feed]
                return {
                    "events": [describe(e) for page in pages for e in page.events],
                    "position": base64.b64encode(pages[-1].position).decode(),
                }
            case "clock":
                self.offset += c["step_ms"] / 1000
            case "break_clock":
                self.until_break = c["shift"] + 1
            case "work":
                client = await self.client()
                await client.work(c["pool"], lambda lease: self.handle(lease, c), stop=self.stop)
            case "work_blocks":

                async def handle_block(block: driftproof.Block) -> None:
                    try:
                        await self.handle_block(block, c["items"], c["shift"])
                    except driftproof.NotStoredError as error:
                        if isinstance(error.reason, driftproof.InvalidError):
                            say(stored=block.name, error="invalid")
                        raise

                await (await self.client()).work_blocks(c["pool"], handle_block, stop=self.stop)
            case "read_inbox":
                client = await self.client()
                await client.work_blocks(c["pool"], lambda block: self.read_inbox(block, c), stop=self.stop)
            case "copy_source":
                info = driftproof.SourceInfo(history="", first=0, end=len(events))
                source = await driftproof.resume_source(self.leases[shard], info)
                for n in range(source.next, len(events)):
                    await source.send(n, events[n], events[n])
            case "consume":
                client = await self.client()
                await client.consume(c["pool"], lambda s: self.handle_share(s, c), stop=self.stop)
            case "producer":
                client = await self.client()
                self.producer = await client.producer(c["pool"], id=shard or None, first=c.get("from") or None)
            case "publish":
                await self.producer.publish(*events)
            case "produce":
                await self.produce(c)
            case "flush_producer":
                return {"next": await self.producer.flush()}
            case "close":
                await (await self.client()).close()
            case "work_and_close":
                await self.work_and_close(c)
            case "stop":
                self.stop.set()
        return {}

    async def answer(self, command: dict[str, Any]) -> None:
        try:
            say(id=command["id"], **await self.do(command))
        except Exception as error:
            reason, outcome = error, ""
            if isinstance(error, driftproof.AppendError):
                reason = error.reason
                outcome = "not_stored" if isinstance(error, driftproof.NotStoredError) else "unknown"
            kind = next((name for cls, name in KINDS.items() if isinstance(reason, cls)), "other")
            first = error.first if isinstance(error, driftproof.LostEventsError) else 0
            say(id=command["id"], error=kind, message=str(error), outcome=outcome, seq=first)


def look_up_in_file(_host: str, port: str, *_: object, **__: object) -> list[tuple[Any, ...]]:
    ips = [line.split()[0] for line in Path(os.environ["DRIVER_HOSTS"]).read_text().splitlines()]
    return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, int(port))) for ip in ips]


async def main() -> None:
    if "--eager" in sys.argv:
        asyncio.get_running_loop().set_task_factory(vars(asyncio)["eager_task_factory"])
    if "DRIVER_HOSTS" in os.environ:
        vars(socket)["getaddrinfo"] = look_up_in_file
    driver, running = Driver(), set[asyncio.Task[None]]()
    while line := await asyncio.to_thread(sys.stdin.readline):
        running.add(task := asyncio.create_task(driver.answer(json.loads(line))))
        task.add_done_callback(running.discard)
    os._exit(0)


asyncio.run(main())
