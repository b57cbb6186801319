import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Block, type Data, type Lease, resumeSource, type SourceInfo } from "../src/index.js";

type Step = Partial<Record<"history" | "at_first" | "then" | "reconnect" | "seek" | "refusal" | "cursor", string>> &
  Partial<Record<"copies" | "never_reuses", boolean>> & { items: string; stored: string };

const path = new URL("../../../conformance/testdata/sources.json", import.meta.url);
const stories: Record<string, Step[]> = JSON.parse(readFileSync(path, "utf8"));

class Letters {
  cursor = Buffer.alloc(0);
  stored = "";

  async send(events: string | readonly string[], { cursor }: { cursor: Data }): Promise<void> {
    this.cursor = Buffer.from(cursor);
    this.stored += [events].flat().join("");
  }

  async grant(step: Step): Promise<void> {
    const info = (items: string) => ({
      history: step.history ?? "",
      origin: 1,
      first: 1 + items.search(/[^.]|$/),
      end: 1 + items.length,
      copies: step.copies,
      neverReuses: step.never_reuses,
    });
    const source = await resumeSource<string>(this, info(step.at_first ?? step.items));
    const check = (items: string) => source.check(info(items), (n) => items.charAt(n - 1).match(/[^.]/)?.[0]);
    const readOn = async (items: string) => {
      for (let number = source.next; number <= items.length; number++) {
        const item = items.charAt(number - 1);
        if (item !== ".") await source.send(number, item, item);
      }
    };
    if (step.at_first) await check(step.items);
    await readOn(step.items);
    if (step.then !== undefined) await check(step.then);
    if (step.reconnect !== undefined) {
      await check(step.reconnect);
      await readOn(step.reconnect);
    }
  }
}

/** This is for the compiler. */
export async function blocksAndLeasesFit(block: Block, lease: Lease, info: SourceInfo): Promise<void> {
  await (await resumeSource(block, info)).send(0, "", { shard: 0, data: "event" });
  await (await resumeSource(lease, info)).send(0, "", "event");
}

for (const [name, steps] of Object.entries(stories)) {
  test(name, async () => {
    const letters = new Letters();
    for (const step of steps) {
      if (step.seek) letters.cursor = Buffer.from(step.seek);
      await (step.refusal ? assert.rejects(letters.grant(step), new RegExp(step.refusal)) : letters.grant(step));
      assert.equal(letters.stored, step.stored);
      if (step.cursor) assert.equal(letters.cursor.toString(), step.cursor);
    }
  });
}

test("calls take turns, and a refusal lasts", async () => {
  const letters = new Letters();
  const source = await resumeSource<string>(letters, { history: "", first: 0, end: 1 });
  await source.send(0, "a", "a");
  const check = (first: number, end: number) => source.check({ history: "", first, end }, () => "b");
  await Promise.all([source.send(1, "b", "b"), check(1, 2)]);
  assert.match(letters.cursor.toString(), /^2 /);
  await assert.rejects(check(0, 0), /has lost items/);
  await assert.rejects(source.send(2, "z", "z"), /has lost items/);
});
