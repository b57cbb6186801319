// Tests what is particular to this package, against the cluster in the environment, which has a pool "one" of one shard,
// and an inbox "arrivals" and a pool "tracked" with 2 partitions each.
// Each test closes what it opens, and so the process must end by itself.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { Transform } from "node:stream";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { Client, type ReadOptions, type Wait } from "driftproof";

const { DRIFTPROOF_ADDR = "" } = process.env;
const quiet = { warn() {} };

async function until(holds: () => Promise<boolean>): Promise<void> {
  while (!(await holds())) await setTimeout(10);
}

async function text(client: Client, shard: string, options?: ReadOptions): Promise<string> {
  const events = [];
  for await (const event of client.read(shard, options)) events.push(event.data);
  return events.join(" ");
}

/**
 * Starts a proxy before the first door. It breaks each connection after as many bytes of replies as `allowance` gives.
 * `silence` drops what comes on its connections so far, and leaves them open.
 */
async function proxy(allowance = () => Infinity) {
  const { hostname, port } = new URL(`http://${DRIFTPROOF_ADDR.split(",")[0]}`);
  const sockets: Socket[] = [];
  const server = createServer((near) => {
    const far = connect(Number(port), hostname);
    for (const socket of [near, far]) sockets.push(socket.setNoDelay().on("error", () => {}));
    let left = allowance();
    const cut = new Transform({
      transform(chunk: Buffer, _, done) {
        if (left > 0) this.push(chunk.subarray(0, left));
        if (left > 0 && left <= chunk.length) this.push(null);
        left -= chunk.length;
        done();
      },
    });
    near.pipe(far).pipe(cut).pipe(near);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    addr: `127.0.0.1:${(server.address() as AddressInfo).port}`,
    silence() {
      for (const socket of sockets) socket.unpipe().resume();
    },
    [Symbol.dispose]() {
      server.close();
      for (const socket of sockets) socket.destroy();
    },
  };
}

test("an aborted acquire leaves the queue", async () => {
  await using ada = await Client.connect();
  await using bo = await Client.connect();
  const held = await ada.acquire("queue");
  const abort = new AbortController();
  const waiting = bo.acquire("queue", { signal: abort.signal });
  await until(async () => (await ada.describe("queue")).waiters === 1);
  abort.abort();
  await assert.rejects(waiting, { name: "AbortError" });
  await until(async () => (await ada.describe("queue")).waiters === 0);
  await held.release();
  assert.equal((await bo.acquire("queue", { wait: false })).held, true);
});

test("acquires of one client take turns", async () => {
  await using client = await Client.connect();
  const turn = async (name: string) => {
    await using lease = await client.acquire("turns");
    await lease.send(name);
  };
  await Promise.all(["a", "b", "c"].map(turn));
  assert.equal(await text(client, "turns"), "a b c");
});

test("appends keep the order of their calls and the bytes that they were given", async () => {
  await using client = await Client.connect();
  const lease = await client.acquire("order");
  const reused = Buffer.alloc(1);
  const calls = [..."abc"].map((letter) => lease.append(reused.fill(letter)));
  assert.deepEqual(await Promise.all(calls), [1, 2, 3]);
  await assert.rejects(lease.send("\ud800"), { code: "invalid", outcome: "not_stored" });
  await lease.send(["d", "é"]);
  await client.close();
  await assert.rejects(client.acquire("order"), { code: "closed" });
  await using reader = await Client.connect();
  assert.equal(await text(reader, "order"), "a b c d é");
  assert.equal(await text(reader, "order", { last: 2 }), "d é");
  assert.equal(await text(reader, "order", { since: new Date(Date.now() + 3_600_000) }), "");
  await assert.rejects(text(reader, "order", { from: 1.5 }), { code: "invalid" });
});

test("many callers that each await a send are all served", async () => {
  await using client = await Client.connect({ leaseMs: 60_000 });
  const lease = await client.acquire("concurrent sends");
  const event = Buffer.alloc(1 << 20);
  const numbers = await Promise.all(Array.from({ length: 100 }, () => lease.send(event)));
  assert.deepEqual([numbers.at(-1), await lease.flush(), lease.held], [100, 101, true]);
});

test("many callers that each await an append are all served", async () => {
  await using client = await Client.connect({ leaseMs: 60_000 });
  const lease = await client.acquire("concurrent");
  const event = Buffer.alloc(1 << 20);
  const numbers = await Promise.all(Array.from({ length: 100 }, () => lease.append(event)));
  assert.deepEqual([numbers.at(-1), lease.held], [100, true]);
});

test("readers follow until they are aborted or the client closes", async () => {
  await using client = await Client.connect();
  const lease = await client.acquire("follow");
  const abort = new AbortController();
  const events = client.read("follow", { follow: true, signal: abort.signal });
  const pages = client.feed({ prefix: "follow", follow: true, fromNow: true });
  assert.deepEqual((await pages.next()).value?.events, []);
  const first = events.next();
  await lease.append("a");
  assert.equal(String((await first).value?.data), "a");
  let page = await pages.next();
  while (page.value?.events.length === 0) page = await pages.next();
  assert.equal(String(page.value?.events[0]?.data), "a");

  const aborted = assert.rejects(events.next(), { name: "AbortError" });
  const ended = assert.rejects(async () => {
    for await (const { events } of pages) assert.deepEqual(events, []);
  }, /closed/);
  abort.abort();
  await client.close();
  await Promise.all([aborted, ended]);
});

test("a handler's failures are logged, and its abort at a stop is not", async () => {
  const failures: unknown[] = [];
  const warn = (message: string, { error }: Record<string, unknown>) => {
    if (message.includes("handler")) failures.push(error);
  };
  await using client = await Client.connect({ logger: { warn } });
  const stop = new AbortController();
  await client.work(
    "one",
    (lease) => {
      if (failures.length === 0) throw "at once";
      if (failures.length === 1) return Promise.reject(undefined);
      stop.abort();
      return setTimeout(3_600_000, undefined, { signal: lease.signal });
    },
    { signal: stop.signal },
  );
  assert.deepEqual(failures, ["at once", undefined]);
  assert.equal((await client.describe("one/0")).held, false);
});

test("doors that were discovered take over from the only one given", async () => {
  using door = await proxy();
  await using client = await Client.connect({ addrs: door.addr, logger: quiet });
  await using lease = await client.acquire("discovered");
  door[Symbol.dispose]();
  assert.equal(await lease.append("a"), 1);
});

test("a connection that stays silent is replaced", async () => {
  using door = await proxy();
  await using client = await Client.connect({ addrs: door.addr, discover: false, leaseMs: 90_000, logger: quiet });
  await using lease = await client.acquire("silent");
  await lease.append("a");
  door.silence();
  const [seq] = await Promise.all([lease.append("b"), client.acquire("silent too")]);
  assert.equal(seq, 2);
});

test("closing gives up when the cluster is out of reach, and says what is in doubt", async () => {
  using door = await proxy();
  const client = await Client.connect({ addrs: door.addr, discover: false, leaseMs: 3000, logger: quiet });
  const lease = await client.acquire("cut off");
  await lease.append("a");
  await until(async () => lease.remainingMs > 1500);
  door[Symbol.dispose]();
  await Promise.all([
    assert.rejects(lease.append("b"), { code: "unavailable", outcome: "unknown", seq: 2 }),
    assert.rejects(client.close(), { code: "unavailable" }),
  ]);
  const unreachable = Client.connect({ addrs: door.addr, connectTimeoutMs: 200, logger: quiet });
  await assert.rejects(unreachable, { code: "unavailable" });
});

test("loops that never have to wait still give the event loop its turns", async () => {
  await using client = await Client.connect();
  const lease = await client.acquire("turns of the loop");
  await lease.append(Array.from({ length: 1000 }, () => ""));
  const events = client.read(lease.shard);
  await events.next();
  for (const step of [() => events.next(), () => lease.flush(), () => lease.send("")]) {
    let turned = false;
    const turn = setImmediate().then(() => {
      turned = true;
    });
    for (let i = 0; i < 20; i++) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1); // a millisecond of the caller's own work
      await step();
    }
    assert.ok(turned, String(step));
    await turn;
  }
});

test("replies that break off at any byte cost only time", async () => {
  let connections = 0;
  using door = await proxy(() => 1 + ((++connections * 7919) % 1500));
  await using client = await Client.connect({ addrs: door.addr, discover: false, leaseMs: 90_000, logger: quiet });
  const items = Array.from({ length: 100 }, (_, i) => String(i + 1));
  const copy = async (shard: string) => {
    for (const item of items) {
      await using lease = await client.acquire(shard);
      assert.equal(await lease.append(item, { cursor: item }), Number(lease.cursor.toString()) + 1);
      assert.equal(await text(client, shard, { last: 1 }), item);
    }
    await using direct = await Client.connect();
    assert.equal(await text(direct, shard), items.join(" "));
  };
  await Promise.all(["broken 1", "broken 2", "broken 3"].map(copy));
});

test("each published scan reaches its shard once", async () => {
  const scan = (n: number) => ({ subject: `parcel-${n % 5}`, data: `${n}` });
  const first = await Client.connect();
  const producer = await first.producer("arrivals");
  for (let n = 1; n <= 60; n++) await producer.send(scan(n));
  await first.close();

  await using client = await Client.connect({ logger: quiet });
  const { id } = producer;
  assert.equal((await client.producer("arrivals", { id, resume: true })).next, 61);
  await assert.rejects((await client.producer("arrivals", { id })).publish(scan(2)), { code: "conflict" });
  await assert.rejects((await client.producer("arrivals", { id, first: 17 })).publish(scan(17)), /cannot compare/);
  const again = await client.producer("arrivals", { id });
  await Promise.all(Array.from({ length: 100 }, (_, i) => again.publish(scan(1 + i))));

  const crashes = new Set(["23"]);
  void client.workBlocks("tracked", (block) =>
    block.readInbox("arrivals", ({ subject, data }) => {
      if (crashes.delete(`${data}`)) throw new Error("crash");
      return { shard: block.first, subject, data };
    }),
  );
  const got: string[] = [];
  for await (const page of client.feed({ prefix: "tracked", subject: "parcel-3", follow: true })) {
    got.push(...page.events.map(({ subject, data }) => `${subject} ${data}`));
    if (got.includes("parcel-3 98")) break;
  }
  assert.deepEqual(
    got,
    Array.from({ length: 20 }, (_, i) => `parcel-3 ${3 + 5 * i}`),
  );
});

test("a read takes one subject", async () => {
  await using client = await Client.connect();
  await using lease = await client.acquire("about");
  for (const subject of ["a\n", "s".repeat(256)]) await assert.rejects(lease.send({ subject, data: "" }), /subject/);
  void lease.send("none");
  void lease.send([{ subject: "a", data: "1" }, "2", { subject: "b", data: "3" }]);
  await lease.append("4");
  assert.equal(await text(client, "about", { subject: "b" }), "3");
  const following = client.read("about", { subject: "a", follow: true });
  assert.equal((await following.next()).value?.seq, 2);
  await lease.append(["5", { subject: "a", data: "6" }]);
  assert.equal(`${(await following.next()).value?.data}`, "6");
});

test("a shard is released after its handler's failure, though the logger fails too", async () => {
  const fail = (): never => {
    throw new Error("too many open files");
  };
  await using client = await Client.connect({ logger: { warn: fail } });
  const stop = new AbortController();
  let calls = 0;
  await client.work("one", async () => (++calls === 1 ? fail() : stop.abort()), { signal: stop.signal });
  assert.equal(calls, 2);
});

test("the hook hears of each stored event once, though it throws", async () => {
  const heard: Record<string, number> = {};
  const onWait = ({ name, events, ms }: Wait) => {
    heard[name] = (heard[name] ?? 0) + (ms > 0 && ms < 600_000 ? events : 0);
    throw new Error("the hook fails");
  };
  const client = await Client.connect({ onWait, logger: quiet });
  const lease = await client.acquire("timed");
  const producer = await client.producer("timed-inbox");
  for (let i = 0; i < 50; i++) {
    await lease.send(["a", "b"]);
    await producer.send({ subject: "timed", data: "" });
  }
  await client.close();
  assert.deepEqual(heard, { timed: 100, "timed-inbox": 50 });
});
