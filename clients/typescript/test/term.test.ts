import assert from "node:assert/strict";
import { test } from "node:test";
import { sleepAwareClock, Term } from "../src/term.js";

test("a confirmation counts from its sending", () => {
  let now = 0;
  const term = new Term(
    () => now,
    () => {},
  );
  const sent = term.sending();
  now = 700;
  term.confirm(sent, 900);
  assert.equal(term.remaining(), 200);
  now = 900;
  assert.equal(term.remaining(), 0);
});

test("a backward step suspends, and voids the renewals in flight", () => {
  let now = 5000;
  let lapses = 0;
  const term = new Term(
    () => now,
    () => lapses++,
  );
  term.confirm(term.sending(), 900);
  const inFlight = term.sending();
  now = 4999;
  term.confirm(inFlight, 900);
  assert.deepEqual([term.remaining(), lapses], [0, 1]);
  term.confirm(term.sending(), 900);
  assert.equal(term.remaining(), 900);
});

test("a jump of the wall clock either way suspends until the next renewal, and its drift does not", () => {
  let wall = 1e12;
  const clock = sleepAwareClock(
    () => 0,
    () => wall,
  );
  const term = new Term(clock, () => {});
  for (const [jump, left] of [
    [20, 8980],
    [-20, 9000],
    [60_000, 0],
    [-3_600_000, 0],
    [500, 0],
    [-500, 0],
  ] as const) {
    const sent = term.sending();
    term.confirm(sent, 9000);
    assert.equal(term.remaining(), 9000);
    wall += jump;
    term.confirm(sent, 9000);
    assert.equal(term.remaining(), left);
  }
});

test("a pause between the two readings is counted once", () => {
  let now = 0;
  let pause = 0;
  const wall = () => {
    now += pause;
    pause = 0;
    return now;
  };
  const clock = sleepAwareClock(() => now, wall);
  pause = 3000;
  assert.deepEqual([clock(), clock()], [3000, 3000]);
});
