import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Block, type Data, type Lease, resumeSource, type SourceInfo } from "../src/index.js";

type Step = Partial<Record<"history" | "at_first" | "then" | "seek" | "refusal" | "cursor", string>> &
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
    if (step.at_first) await source.check(info(step.items));
    for (let number = source.next; number <= step.items.length; number++) {
      const item = step.items.charAt(number - 1);
      if (item !== ".") await source.send(number, item, item);
    }
    if (step.then !== undefined) await source.check(info(step.then));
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
  await Promise.all([source.send(1, "b", "b"), source.check({ history: "", first: 1, end: 2 })]);
  assert.match(letters.cursor.toString(), /^2 /);
  await assert.rejects(source.check({ history: "", first: 0, end: 0 }), /has lost items/);
  await assert.rejects(source.send(2, "z", "z"), /has lost items/);
});
