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

test("the clock counts a sleep of the machine, and no backward step of the wall clock", () => {
  let monotonic = 0;
  let wall = 1e12;
  const clock = sleepAwareClock(
    () => monotonic,
    () => wall,
  );
  wall += 60_000;
  assert.equal(clock(), 60_000);
  wall -= 3_600_000;
  monotonic += 10;
  assert.equal(clock(), 60_010);
  wall += 500;
  assert.equal(clock(), 60_510);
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
