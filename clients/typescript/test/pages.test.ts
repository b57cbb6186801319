import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Doors } from "../src/doors.js";
import { type ReadRequest, ReadRequestSchema } from "../src/gen/driftproof/v1/driftproof_pb.js";
import { feedPages, streamPages } from "../src/pages.js";

/** A push breaks after two pages, and the feed has three. The clock stands still. */
function madeUp(t: TestContext) {
  const asked: string[] = [];
  const clock = { ms: 0 };
  t.mock.method(performance, "now", () => clock.ms);
  const page = (seq: bigint) => ({ events: [{ seq }], next: seq + 1n, end: 99n, mark: `m${seq}` });
  const service = {
    read({ from, mark }: ReadRequest) {
      asked.push(`Read ${from} ${mark}`);
      return page(from);
    },
    *follow({ from, mark }: ReadRequest) {
      asked.push(`Follow ${from} ${mark}`);
      yield* [page(from), page(from + 1n)];
      throw new Error("broken");
    },
    feed({ position: [at = 0] }: { position: Uint8Array }) {
      asked.push(`Feed ${at}`);
      return { position: Uint8Array.of(Math.min(at + 1, 3)), caughtUp: at >= 2 };
    },
  };
  const call = (request: (to: unknown) => unknown) => Promise.resolve(request(service));
  const doors = { call, watch: { door: () => service } };
  return { doors: doors as unknown as Doors, asked, clock };
}

test("a reader asks again after a push breaks, or it has been slow", async (t) => {
  const { doors, asked, clock } = madeUp(t);
  const pages = streamPages(doors, create(ReadRequestSchema, { from: 1n }));
  for (let seq = 1n; seq <= 6n; seq++) {
    assert.equal((await pages.next()).value.events[0].seq, seq);
    if (seq === 5n) clock.ms += 1000;
  }
  assert.deepEqual(asked, ["Read 1 ", "Follow 2 m1", "Read 4 m3", "Follow 5 m4", "Read 6 m5"]);
});

test("a feed asks for no page that a trim could overtake", async (t) => {
  const { doors, asked } = madeUp(t);
  const pages = feedPages(doors, Uint8Array.of(0), (position) => ({ position }));
  for (const count of [1, 2, 3])
    assert.deepEqual([(await pages.next()).value.caughtUp, asked.length], [count === 3, count]);
});
