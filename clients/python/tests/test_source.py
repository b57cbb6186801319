"""The stories in clients/conformance/testdata/sources.json, which every client follows."""

import asyncio
import json
import unittest
from pathlib import Path
from typing import Any

import driftproof

STORIES = json.loads((Path(__file__).parents[2] / "conformance/testdata/sources.json").read_bytes())


class Letters:
    cursor, stored = b"", b""

    async def send(self, *events: bytes, cursor: bytes) -> None:
        self.cursor, self.stored = cursor, self.stored + b"".join(events)
        await asyncio.sleep(0)

    async def grant(self, step: dict[str, Any]) -> None:
        def info(items: str) -> driftproof.SourceInfo:
            return driftproof.SourceInfo(
                history=step.get("history", ""),
                origin=1,
                first=1 + len(items) - len(items.lstrip(".")),
                end=1 + len(items),
                copies=step.get("copies", False),
                never_reuses=step.get("never_reuses", False),
            )

        async def check(items: str) -> None:
            async def identify(number: int) -> str | None:
                return items[number - 1].strip(".") or None

            await source.check(info(items), identify)

        async def read_on(items: str) -> None:
            for number in range(source.next, len(items) + 1):
                if (item := items[number - 1].encode()) != b".":
                    await source.send(number, item, item)

        source = await driftproof.resume_source(self, info(step.get("at_first", step["items"])))
        if "at_first" in step:
            await check(step["items"])
        await read_on(step["items"])
        if "then" in step:
            await check(step["then"])
        if "reconnect" in step:
            await check(step["reconnect"])
            await read_on(step["reconnect"])


async def blocks_and_leases_fit(block: driftproof.Block, lease: driftproof.Lease, info: driftproof.SourceInfo) -> None:
    """This is for mypy."""
    await (await driftproof.resume_source(block, info)).send(0, b"", (0, b"event"))
    await (await driftproof.resume_source(lease, info)).send(0, b"", b"event")


class Sources(unittest.IsolatedAsyncioTestCase):
    async def test_the_stories(self) -> None:
        for name, steps in STORIES.items():
            letters = Letters()
            for step in steps:
                with self.subTest(name, step=step):
                    letters.cursor = step.get("seek", "").encode() or letters.cursor
                    if "refusal" in step:
                        with self.assertRaisesRegex(driftproof.DriftproofError, step["refusal"]):
                            await letters.grant(step)
                    else:
                        await letters.grant(step)
                    self.assertEqual(letters.stored.decode(), step["stored"])
                    if "cursor" in step:
                        self.assertEqual(letters.cursor.decode(), step["cursor"])

    async def test_calls_take_turns_and_a_refusal_lasts(self) -> None:
        letters = Letters()
        source = await driftproof.resume_source(letters, driftproof.SourceInfo(history="", first=0, end=1))
        await source.send(0, "a", b"a")

        async def check(first: int, end: int) -> None:
            await source.check(driftproof.SourceInfo(history="", first=first, end=end), lambda _: asyncio.sleep(0, "b"))

        await asyncio.gather(source.send(1, "b", b"b"), check(1, 2))
        self.assertEqual(letters.cursor.split()[0], b"2")
        for call in check(0, 0), source.send(2, "z", b"z"):
            with self.assertRaises(driftproof.SourceChangedError):
                await call
