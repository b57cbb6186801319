import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import type { Doors } from "../src/doors.js";
import { ChangeSchema } from "../src/gen/driftproof/v1/driftproof_pb.js";
import { Grant } from "../src/grant.js";
import { Holdings } from "../src/holdings.js";
import { Term } from "../src/term.js";
import { Unreported } from "../src/unreported.js";

/** Returns a lease whose appends are never sent, so that the test answers them. */
function unconnected(): { grant: Grant; holdings: Holdings } {
  const term = new Term(
    () => 0,
    () => {},
  );
  const holdings = new Holdings({} as Doors, term, new Unreported(), () => {});
  return { grant: new Grant(holdings, create(ChangeSchema, { shard: "dock", token: 1n, next: 1n })), holdings };
}

test("sends that are not awaited are bounded, leave no gap, and fail the flush", async () => {
  const { grant, holdings } = unconnected();
  const event = Buffer.alloc(1 << 20);
  const sends = await Promise.allSettled(Array.from({ length: 1030 }, () => grant.send(event)));
  assert.equal(sends.map(({ status }) => status[0]).join(""), "f".repeat(1024) + "r".repeat(6));
  grant.pipeline.window.confirm(grant.outbox, 1024);
  await assert.rejects(grant.send("after the gap"), { code: "invalid", outcome: "not_stored" });
  await assert.rejects(grant.flush(), { code: "invalid", outcome: "not_stored", seq: 1025 });
  assert.equal(holdings.commands.queue[0]?.kind, "release");
});

test("no recall is extended for a handler that goes on, if its appends are answered in time", async () => {
  const { grant, holdings } = unconnected();
  const leaseMs = 40;
  const flushingLater = async () => {
    await setTimeout(leaseMs / 2);
    return holdings.recalls.flushing(leaseMs);
  };
  holdings.recalls.add(grant);
  for (let made = 1; made <= 3; made++) {
    grant.add("a", undefined);
    assert.equal(await flushingLater(), false);
    grant.pipeline.window.confirm(grant.outbox, made);
  }
});
