import assert from "node:assert/strict";
import { test } from "node:test";
import { Names } from "../src/names.js";

test("a name's last address serves while its lookup is slow or fails", async () => {
  let answer = Promise.resolve("192.0.2.1");
  let lookups = 0;
  const names = new Names(async () => {
    lookups++;
    return [{ address: await answer, family: 4 }];
  });
  const address = async (host = "db") => (await names.addresses(host))[0]?.address;
  assert.equal(await address(), "192.0.2.1");
  answer = Promise.resolve("192.0.2.2");
  assert.equal(await address(), "192.0.2.2");
  answer = Promise.reject(Object.assign(new Error("no name server answers"), { code: "EAI_AGAIN" }));
  assert.equal(await address(), "192.0.2.2");
  answer = Promise.reject(Object.assign(new Error("no such host"), { code: "ENOTFOUND" }));
  await assert.rejects(address(), /no such host/);

  answer = Promise.resolve("192.0.2.3");
  await address();
  answer = new Promise(() => {});
  lookups = 0;
  assert.deepEqual([await address(), await address(), lookups], ["192.0.2.3", "192.0.2.3", 1]);
});

for (const rotates of [false, true]) {
  test(`each visit begins at the next address and stays with it, if answers ${rotates ? "rotate" : "keep their order"}`, async () => {
    const known = ["192.0.2.1", "192.0.2.2", "::1"].map((address) => ({ address, family: address === "::1" ? 6 : 4 }));
    const names = new Names(async () => structuredClone(known));
    for (const want of ["192.0.2.1", "192.0.2.2", "::1", "192.0.2.1", "192.0.2.2"]) {
      const lookup = names.nextLookup("db:7400");
      for (let i = 0; i < 2; i++) {
        assert.equal(await new Promise((got) => lookup("db", {}, (_, address) => got(address))), want);
        if (rotates) known.unshift(...known.splice(1, 1));
      }
    }
  });
}
