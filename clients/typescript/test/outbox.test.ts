import assert from "node:assert/strict";
import { test } from "node:test";
import { Outbox } from "../src/outbox.js";

function filled(): { outbox: Outbox; add: (event: string) => void; take: () => string } {
  const outbox = new Outbox({ shardId: 0, token: 1n }, 5, () => {});
  const add = (event: string) =>
    outbox.add({ events: [Buffer.from(event)], cursor: Buffer.from(`after ${event}`), size: 1 });
  const take = () => {
    const batch = outbox.take();
    return `${batch?.seq} ${batch?.events} ${batch?.cursor}`;
  };
  add("a");
  add("b");
  return { outbox, add, take };
}

test("appends are joined until they are sent, and never after", () => {
  const { outbox, add, take } = filled();
  assert.equal(take(), "5 a,b after b");
  outbox.rewind();
  add("c");
  assert.deepEqual([take(), take()], ["5 a,b after b", "7 c after c"]);
});

test("only what was sent is in doubt", () => {
  const { outbox, add, take } = filled();
  take();
  add("c");
  outbox.giveUp(false);
  assert.deepEqual([outbox.confirmed, outbox.doubted, outbox.made], [0, 2, 3]);
});
