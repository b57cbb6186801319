"""Inboxes and subjects. python_test.go makes the inbox "arrivals" and the pool "tracked", each with 2 partitions."""

import asyncio
import collections
import unittest

import driftproof
from driftproof import Message


def scan(n: int) -> Message:
    return Message(f"parcel-{n % 5}", b"%d" % n)


class Inboxes(unittest.IsolatedAsyncioTestCase):
    async def test_each_scan_reaches_its_shard_once(self) -> None:
        async with driftproof.Client() as first:  # closing flushes
            producer = await first.producer("arrivals")
            for n in range(1, 61):
                await producer.send(scan(n))

        async with driftproof.Client() as client, asyncio.timeout(60):
            self.assertEqual((await client.producer("arrivals", id=producer.id, resume=True)).next, 61)
            with self.assertRaisesRegex(driftproof.ConflictError, "another event"):
                await (await client.producer("arrivals", id=producer.id)).publish(scan(2))
            with self.assertRaisesRegex(driftproof.ConflictError, "cannot compare"):
                await (await client.producer("arrivals", id=producer.id, first=17)).publish(scan(17))
            again = await client.producer("arrivals", id=producer.id)
            await asyncio.gather(*[again.publish(scan(n)) for n in range(1, 101)])

            crashes = {b"23"}

            async def track(block: driftproof.Block) -> None:
                def handle(event: driftproof.Event) -> list[tuple[int, Message]]:
                    if event.data in crashes:
                        raise RuntimeError(crashes.pop())
                    return [(block.shards[0], Message(event.subject, event.data))]

                await block.read_inbox("arrivals", handle)

            stop, got = asyncio.Event(), []
            with self.assertLogs("driftproof"):
                working = asyncio.create_task(client.work_blocks("tracked", track, stop=stop))
                async for page in client.feed("tracked", subject="parcel-3", follow=True):
                    got += [Message(e.subject, e.data) for e in page.events]
                    if scan(98) in got:
                        break
                stop.set()
                await working
            self.assertEqual(got, [scan(n) for n in range(3, 101, 5)])

    async def test_the_hook_hears_of_each_stored_event_once_though_it_raises(self) -> None:
        heard: collections.Counter[str] = collections.Counter()

        def hear(wait: driftproof.Wait) -> None:
            heard[wait.name] += wait.events if 0 < wait.seconds < 600 else 0
            raise RuntimeError("the hook fails")

        with self.assertLogs("asyncio"):
            async with driftproof.Client(on_wait=hear) as client, await client.acquire("timed") as lease:
                producer = await client.producer("timed-inbox")
                for _ in range(50):
                    await lease.send(b"a", b"b")
                    await producer.send(Message("timed", b""))
        self.assertEqual(heard, {"timed": 100, "timed-inbox": 50})

    async def test_a_read_takes_one_subject(self) -> None:
        async with driftproof.Client() as client, await client.acquire("about") as lease:
            for bad in ("a\n", "s" * 256):
                with self.assertRaisesRegex(driftproof.NotStoredError, "subject"):
                    await lease.send(Message(bad, b""))
            await lease.send(b"none")
            await lease.append(Message("a", b"1"), Message("b", b"2"))
            self.assertEqual([e.subject async for e in client.read("about")], ["", "a", "b"])
            following = client.read("about", subject="a", follow=True)
            self.assertEqual((await anext(following)).seq, 2)
            await lease.append(Message("b", b"3"), Message("a", b"4"))
            self.assertEqual((await anext(following)).data, b"4")
