import assert from "node:assert/strict";
import { test } from "node:test";
import { Doors } from "../src/doors.js";
import { Named } from "../src/named.js";
import { describe, feed, read } from "../src/reads.js";
import { Settings } from "../src/settings.js";

test("a call that is aborted rejects with the signal's reason, though the client has closed since", async () => {
  const settings = new Settings({ env: {} });
  const doors = new Doors(settings);
  const named = new Named(doors, settings);
  const aborted = AbortSignal.abort();
  named.stopAcquiring();
  doors.watch.close();
  const calls: Record<string, (signal?: AbortSignal) => Promise<unknown>> = {
    read: (signal) => read(doors, "a", { signal }).next(),
    feed: (signal) => feed(doors, { signal }).next(),
    describe: (signal) => describe(doors, "a", { signal }),
    acquire: (signal) => named.acquire("a", true, signal),
    "try to acquire": (signal) => named.acquire("a", false, signal),
  };
  for (const [name, call] of Object.entries(calls)) {
    await assert.rejects(call(aborted), { name: "AbortError" }, name);
    await assert.rejects(call(), { code: "closed" }, name);
  }
});
