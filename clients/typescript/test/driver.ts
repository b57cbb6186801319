// Puts the package under the conformance suite. clients/conformance/README.md describes the protocol.

import dns from "node:dns/promises";
import { readFile } from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import {
  AppendError,
  type Block,
  Client,
  DriftproofError,
  type Lease,
  LostEventsError,
  type Producer,
  resumeSource,
  type Share,
} from "driftproof";

interface Command {
  id: number;
  op: string;
  shard: string;
  wait?: boolean;
  cursor?: string;
  events?: string[];
  from?: number;
  mark?: string;
  subject?: string;
  since_ms?: number;
  prefix?: string;
  position?: string;
  own: boolean;
  event_ms: number;
  step_ms: number;
  pool: string;
  items: number;
  size: number;
  shift: number;
  linger_ms: number;
  fail?: number;
}

const leases = new Map<string, Lease>();
const stop = new AbortController();
let connecting: Promise<Client> | undefined;
let producer: Producer;
let offset = 0;
let calls = 0;
let untilBreak = 0;

const hosts = process.env.DRIVER_HOSTS;
if (hosts) {
  const lookup = async () =>
    (await readFile(hosts, "utf8")).match(/^\S+/gm)?.map((address) => ({ address, family: 4 })) ??
    Promise.reject(Object.assign(new Error("no such name"), { code: "ENOTFOUND" }));
  Object.assign(dns, { lookup });
  syncBuiltinESMExports();
}

function say(fields: object): void {
  process.stdout.write(`${JSON.stringify(fields)}\n`);
}

function connect(): Promise<Client> {
  const { DRIVER_LEASE_MS, DRIVER_CLOCK_RATE = "1", DRIVER_DISCOVER } = process.env;
  const clock = () => {
    if (--untilBreak !== 0) return Number(DRIVER_CLOCK_RATE) * performance.now() + offset;
    say({ stored: "broken" });
    throw new RangeError("this clock is meant to fail");
  };
  connecting ??= Client.connect({ discover: Boolean(DRIVER_DISCOVER), leaseMs: Number(DRIVER_LEASE_MS), clock });
  return connecting;
}

async function read(c: Command, follow: boolean): Promise<object> {
  const events = [];
  let { mark } = c;
  const since = c.since_ms ? new Date(c.since_ms) : undefined;
  for await (const event of (await connect()).read(c.shard, {
    from: c.from,
    mark,
    since,
    subject: c.subject,
    follow,
  })) {
    mark = event.mark;
    if (events.push(event.data.toString()) === c.items) break;
    if (c.op !== "read") say({ stored: c.shard, seq: event.seq });
    while (c.op === "slow_read" && events.length > c.shift && !stop.signal.aborted) await setTimeout(10);
  }
  return { events, mark };
}

function leaseOf({ shard }: Command): Lease {
  const lease = leases.get(shard);
  if (!lease) throw new Error(`${shard} was never acquired`);
  return lease;
}

function compute(ms: number): void {
  for (const end = performance.now() + ms; performance.now() < end; );
}

async function handle(lease: Lease, c: Command): Promise<void> {
  const { shard, items, size, fail = 0, linger_ms, event_ms, wait } = c;
  if (++calls <= fail) {
    await setTimeout(linger_ms);
    throw new Error("this handler is meant to fail");
  }
  if (shard) for await (const _ of (await connect()).read(shard)) compute(event_ms);
  for (let n = Number(lease.cursor.toString()) + 1; n <= items && !lease.draining; n++) {
    compute(event_ms);
    await lease.send(`scan ${n}${" ".repeat(size)}`, { cursor: String(n) });
    if (n % 10 === 0 || n === items || wait)
      say({ stored: lease.shard, token: lease.token, next: await lease.flush() });
  }
  await lease.untilDraining();
  if (linger_ms > 0) await setTimeout(linger_ms);
}

async function handleBlock(block: Block, { items, shift }: Command): Promise<void> {
  const { name: stored, token, first, length } = block;
  const start = Number(block.cursor.toString());
  for (let n = start + 1; n <= items && !block.draining; n++) {
    const scan = (_: unknown, i: number) => ({ shard: first + ((n + i) % length) + shift, data: `scan ${n}` });
    await block.send(Array.from({ length: n % 3 }, scan), { cursor: String(n) }).catch((error: AppendError) => {
      if (error.code === "invalid") say({ stored, error: error.code });
      throw error;
    });
    if (n % 10 === 0 || n === items) say({ stored, token, next: start + (await block.flush()) + 1 });
  }
  await block.untilDraining();
}

async function readInbox(block: Block, c: Command): Promise<void> {
  try {
    await block.readInbox(c.shard, async ({ seq, data }) => {
      const text = data.toString();
      if (text === "flaky" && ++calls <= (c.fail ?? 0)) throw new Error("this function is meant to fail");
      if (text === "locked") {
        await (await connect()).acquire("lock").catch(() => {});
        return [];
      }
      if (text !== "slow") return { shard: block.first + (text === "misplaced" ? block.length : 0), data };
      say({ stored: block.name, seq });
      await block.untilDraining();
      return [];
    });
  } catch (error) {
    if (!(error instanceof DriftproofError)) return readInbox(block, c);
    say({ stored: block.name, message: error.message });
    throw error;
  }
}

async function handleShare(share: Share, { fail = 0, own, position, items, event_ms }: Command): Promise<void> {
  const from = own && { position: position === undefined ? undefined : Buffer.from(position, "base64") };
  for await (const page of share.pages({ maxEvents: items, ...from })) {
    if (++calls <= fail) throw new Error("this handler is meant to fail");
    if (event_ms > 0) await setTimeout(page.events.length * event_ms);
    const events = page.events.map((e) => `${e.shard} ${e.seq} ${e.data}`);
    const missed = page.missed.map((m) => `${m.shard} ${m.before}`);
    say({ stored: share.name, token: share.token, events, missed, caught_up: page.caughtUp });
  }
}

const operations: Record<string, (c: Command) => Promise<object | undefined>> = {
  async acquire(c) {
    const lease = await (await connect()).acquire(c.shard, { wait: c.wait ?? false });
    leases.set(c.shard, lease);
    return { token: lease.token, next: lease.next, cursor: lease.cursor.toString() };
  },
  held: async (c) => ({ held: leaseOf(c).held }),
  append: async (c) => ({ seq: await leaseOf(c).append(c.events ?? [], { cursor: c.cursor }) }),
  async send(c): Promise<undefined> {
    await leaseOf(c).send(c.events ?? [], { cursor: c.cursor });
  },
  flush: async (c) => ({ next: await leaseOf(c).flush() }),
  async flood(c) {
    const [lease, event] = [leaseOf(c), Buffer.alloc(c.size, "x")];
    for (let i = 0; i < c.items; i++) await lease.send(event);
    return { next: await lease.flush() };
  },
  async release(c): Promise<undefined> {
    await leaseOf(c).release();
  },
  read: (c) => read(c, false),
  slow_read: (c) => read(c, false),
  follow: (c) => read(c, true),
  async slow_feed(c) {
    let next = 1;
    for await (const page of (await connect()).feed({ prefix: c.shard })) {
      next += page.events.length;
      say({ stored: c.shard, seq: next });
      while (!stop.signal.aborted) await setTimeout(10);
    }
    return { next };
  },
  async feed(c) {
    const events = [];
    let position: Buffer = Buffer.from(c.position ?? "", "base64");
    for await (const page of (await connect()).feed({ prefix: c.prefix, position })) {
      for (const { shard, seq, data } of page.events) events.push(`${shard} ${seq} ${data}`);
      position = page.position;
    }
    return { events, position: position.toString("base64") };
  },
  async clock(c): Promise<undefined> {
    offset += c.step_ms;
  },
  async break_clock(c): Promise<undefined> {
    untilBreak = c.shift + 1;
  },
  async work(c): Promise<undefined> {
    await (await connect()).work(c.pool, (lease) => handle(lease, c), { signal: stop.signal });
  },
  async work_blocks(c): Promise<undefined> {
    await (await connect()).workBlocks(c.pool, (block) => handleBlock(block, c), { signal: stop.signal });
  },
  async read_inbox(c): Promise<undefined> {
    await (await connect()).workBlocks(c.pool, (block) => readInbox(block, c), { signal: stop.signal });
  },
  async copy_source(c): Promise<undefined> {
    const items = c.events ?? [];
    const source = await resumeSource(leaseOf(c), { history: "", first: 0, end: items.length });
    for (const item of items.slice(source.next)) await source.send(source.next, item, item);
  },
  async consume(c): Promise<undefined> {
    await (await connect()).consume(c.pool, (share) => handleShare(share, c), { signal: stop.signal });
  },
  async producer(c): Promise<undefined> {
    producer = await (await connect()).producer(c.pool, { id: c.shard || undefined, first: c.from || undefined });
  },
  async publish(c): Promise<undefined> {
    await producer.publish(c.events ?? []);
  },
  async produce({ items, size }): Promise<undefined> {
    for (let n = 1; n <= items || items === 0; n++) {
      await producer.send(`${n}${" ".repeat(size)}`);
      say({ stored: "taken", seq: n });
    }
  },
  flush_producer: async () => ({ next: await producer.flush() }),
  async close(): Promise<undefined> {
    await (await connect()).close();
  },
  async work_and_close(c): Promise<undefined> {
    const client = await connect();
    await client.work(c.pool, async (lease) => {
      for (let i = 0; i < c.items; i++) await Promise.all([lease.send("scan"), producer.send("scan")]);
      await client.close();
    });
  },
  async stop(): Promise<undefined> {
    stop.abort();
  },
};

async function answer(command: Command): Promise<void> {
  try {
    const operation = operations[command.op];
    if (!operation) throw new Error(`there is no operation ${command.op}`);
    say({ id: command.id, ...(await operation(command)) });
  } catch (error) {
    say({
      id: command.id,
      error: error instanceof DriftproofError ? error.code : "other",
      message: String(error),
      outcome: error instanceof AppendError ? error.outcome : "",
      seq: error instanceof LostEventsError ? error.first : 0,
    });
  }
}

createInterface({ input: process.stdin })
  .on("line", (line) => answer(JSON.parse(line)))
  .on("close", () => process.exit(0));
