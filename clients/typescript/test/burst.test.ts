import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import type { RequestOptions } from "../src/door.js";
import { Doors } from "../src/doors.js";
import { Settings } from "../src/settings.js";

test("a burst of reads takes turns, and holds up no other call", async () => {
  const doors = new Doors(new Settings({ env: {} }));
  const unanswered: (() => void)[] = [];
  doors.ask = <T>() => new Promise<T>((resolve) => unanswered.push(() => resolve(undefined as T)));
  const call = (options: RequestOptions) => doors.call(async () => undefined, options);
  const withdrawn = new AbortController();
  const calls = Array.from({ length: 1500 }, (_, i) =>
    call({ traffic: "reads", signal: i === 1024 ? withdrawn.signal : undefined }),
  );
  calls.push(call({}), call({ traffic: "reads", waitMs: 1 }));
  const outcomes = Promise.allSettled(calls);
  await setImmediate();
  assert.equal(unanswered.length, 1024 + 2);

  withdrawn.abort();
  for (let answered = 0; answered < calls.length - 1; await setImmediate()) {
    answered += unanswered.length;
    for (const answer of unanswered.splice(0)) answer();
  }
  assert.equal((await outcomes).filter(({ status }) => status === "rejected").length, 1);
  doors.watch.close();
});
