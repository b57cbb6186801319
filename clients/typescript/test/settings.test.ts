import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { type ClientOptions, Settings } from "../src/settings.js";

test("bad settings are refused with their cause", () => {
  const cases: [ClientOptions, RegExp][] = [
    [{ addrs: "door" }, /not host:port/],
    [{ addrs: "door:70000" }, /not host:port/],
    [{ addrs: "door.test:7400", key: "k" }, /without TLS/],
    [{ addrs: "127.door.test:7400", key: "k" }, /without TLS/],
    [{ key: "a\nb" }, /printable/],
    [{ leaseMs: 10 }, /leaseMs must be a whole number from 1000/],
    [{ worker: "a\ud800" }, /invisible/],
    [{ caFile: new URL(import.meta.url).pathname.replace(/js$/, "none") }, /cannot read the CA file/],
    [{ env: { DRIFTPROOF_TLS: "perhaps" } }, /DRIFTPROOF_TLS must be true or false/],
  ];
  for (const [options, message] of cases) {
    assert.throws(() => new Settings({ env: {}, ...options }), { code: "invalid", message });
  }
});

test("options come before the environment, and the key is never printed", () => {
  const env = { DRIFTPROOF_ADDR: "a.test:1, b.test:2", DRIFTPROOF_KEY: "other", DRIFTPROOF_TLS: "YES" };
  const settings = new Settings({ env, key: "s3cret" });
  assert.deepEqual([settings.addrs, settings.tls], [["a.test:1", "b.test:2"], true]);
  assert.deepEqual(settings.authorization(), { authorization: "Bearer s3cret" });
  assert.doesNotMatch(inspect(settings), /s3cret/);
});
