// The audit's worker for the TypeScript client. It does as worker.go does, and records in the same way.
import { openSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { AppendError, Client, shutdownSignal } from "driftproof";

const settings = JSON.parse(process.argv[1]);
const file = openSync(settings.record, "a");
const stop = shutdownSignal();
setTimeout(() => process.kill(process.pid), settings.forMs).unref();
let ids = 0;

// The wall clock has whole milliseconds here, so each time is rounded in the direction that accuses nobody.
const now = () => Date.now() * 1e6;
const record = (Kind, fields) =>
  writeSync(file, `${JSON.stringify({ Kind, Who: settings.who, At: Kind === "send" ? now() : now() + 1e6, ...fields })}\n`);
const newID = () => `${settings.who}.${++ids}`;
const between = (low, high) => low + Math.floor(Math.random() * (high - low + 1));

function payload(batch, index) {
  let data = `${batch} ${index} `;
  let x = 14695981039346656037n;
  for (const byte of Buffer.from(data)) x = BigInt.asUintN(64, (x ^ BigInt(byte)) * 1099511628211n);
  for (const size = 100 + Number(x % 200n); data.length < size; ) {
    x = BigInt.asUintN(64, x * 6364136223846793005n + 1442695040888963407n);
    data += String.fromCharCode(97 + Number(x >> 60n));
  }
  return data;
}

async function granted(Shard, lease, fields) {
  record("grant", { Shard, Token: lease.token, ...fields });
  for (;;) {
    const Began = now();
    if (lease.held) record("held", { Began, Shard, Token: lease.token });
    else if (lease.draining) return;
    await sleep(20, undefined, { ref: false });
  }
}

// Records what became of an append, and says whether it was stored.
async function outcome(batches, call) {
  let result;
  try {
    result = { Outcome: "stored", Seq: await call };
  } catch (error) {
    if (!(error instanceof AppendError)) throw error;
    result = { Outcome: error.outcome.replace("_", " "), Note: error.message };
  }
  for (const Batch of batches) record("result", { Batch, ...result });
  return result.Outcome === "stored";
}

async function sendAndFlush(lease, events, options) {
  const first = await lease.send(events, options);
  await lease.flush();
  return first;
}

// Appends until the lease drains, an append fails or the turn is over.
async function write(lease, asked = 0, over = () => false) {
  granted(lease.shard, lease, { Began: asked, Seq: lease.next, Cursor: lease.cursor.toString() });
  let position = Number(lease.cursor.toString());
  while (!lease.draining && !over()) {
    const [depth, first, calls] = [between(1, 4), position, []];
    for (let i = 0; i < depth; i++) {
      const [Batch, Count] = [newID(), between(1, 20)];
      position += Count;
      const cursor = lease.index === undefined ? undefined : String(position);
      record("send", { Shard: lease.shard, Token: lease.token, Batch, Count, Cursor: cursor });
      const events = Array.from({ length: Count }, (_, index) => payload(Batch, index));
      calls.push(outcome([Batch], depth === 1 ? sendAndFlush(lease, events, { cursor }) : lease.append(events, { cursor })));
    }
    if ((await Promise.all(calls)).includes(false)) return;
    await sleep(((position - first) * 1000) / settings.rate);
  }
}

async function writeBlock(block) {
  const [Shard, Token] = [`${settings.blockPool}/block/${block.index}`, block.token];
  granted(Shard, block, { Cursor: block.cursor.toString() });
  let [position, serial] = [Number(block.cursor.toString().split(" ")[0]), 0];
  while (!block.draining) {
    const [first, calls] = [position, []];
    for (let depth = between(1, 4); depth > 0; depth--) {
      const [Whole, parts, items] = [newID(), [], []];
      for (let shard = block.first; shard < block.first + block.length; shard++) {
        if (between(0, 1) === 0) continue;
        const [Batch, Count] = [newID(), between(1, 20)];
        record("send", { Shard: `${settings.blockPool}/${shard}`, Token, Batch, Whole, Count });
        parts.push(Batch);
        for (let index = 0; index < Count; index++) items.push({ shard, data: payload(Batch, index) });
      }
      position += items.length;
      const cursor = `${position} ${Whole}`;
      record("batch", { Shard, Token, Batch: Whole, Seq: ++serial, Cursor: cursor });
      calls.push(outcome([Whole, ...parts], block.append(items, { cursor })));
    }
    if ((await Promise.all(calls)).includes(false)) return;
    await sleep(((position - first) * 1000) / settings.rate / block.length);
  }
}

// Joins events as payload.go does. To keep up, it checks the bytes of only each span's first.
function spansOf(events) {
  const streams = {};
  for (const event of events) {
    const data = event.data.toString();
    const [batch, number] = data.split(" ", 2);
    const [Index, spans] = [Number(number), (streams[event.shard] ??= [])];
    const last = spans.at(-1);
    if (last?.Batch === batch && last.Seq + last.Count === event.seq && last.Index + last.Count === Index) {
      last.Count++;
      continue;
    }
    const sound = batch.endsWith("+") || data === payload(batch, Index);
    spans.push({ Seq: event.seq, Count: 1, Token: event.token, Index, Batch: sound ? batch : "garbled" });
  }
  return streams;
}

async function readShare(share) {
  const [Share, Pass] = [`${settings.group}/${share.index}`, newID()];
  granted(Share, share);
  let Count = 0;
  for await (const page of share.pages()) {
    Count++;
    for (const [Shard, Spans] of Object.entries(spansOf(page.events))) record("read", { Pass, Share, Token: share.token, Count, Shard, Spans });
  }
}

async function compete(client) {
  while (!stop.aborted) {
    const asked = now();
    let lease;
    try {
      lease = await client.acquire(settings.named[between(0, settings.named.length - 1)], { signal: stop });
    } catch (error) {
      if (stop.aborted || error.code === "lost") continue;
      throw error;
    }
    const end = Date.now() + between(20, 1200);
    await write(lease, asked, () => stop.aborted || Date.now() > end);
    await lease.release().catch(() => {}); // the record has the outcome of every append
  }
}

async function keepSteady(client) {
  while (!stop.aborted) {
    const lease = await client.acquire(settings.steady);
    await write(lease, 0, () => stop.aborted);
    if (!stop.aborted) record("lost", { Shard: lease.shard, Token: lease.token });
  }
}

let toldAt;
stop.addEventListener("abort", () => (toldAt = now()));

async function mayGiveUp(work) {
  try {
    await work;
  } catch (error) {
    if (!stop.aborted || error.code !== "unavailable") throw error;
    record("gave up", { Began: toldAt, Lease: settings.leaseMs * 1e6 });
  }
}

// A relay does as worker_relay.go does, and also reads the pool's streams.
async function sendUpTo(producer, Shard, end, forged = 0) {
  for (let n = producer.next; n < end; n++) {
    await producer.send({ subject: String(n % settings.subjects), data: n === forged ? "forged 0" : `${producer.id} ${n}` });
  }
  await producer.flush();
  if (!forged) record("published", { Shard, Producer: producer.id, Seq: end });
}

async function replay(client, inbox) {
  const [id, part] = [newID(), between(2, 41)];
  const whole = part + between(0, 19);
  for (const end of [part, whole]) await sendUpTo(await client.producer(inbox, { id }), inbox, end);
  try {
    await sendUpTo(await client.producer(inbox, { id }), inbox, whole + between(0, 2), between(1, whole - 1));
    record("probe", { Check: "inbox-forged", Note: `other events were confirmed under the numbers of ${id}` });
  } catch (error) {
    if (error.code !== "conflict") throw error;
    record("probe", { Check: "inbox-forged" });
  }
}

async function publish(client, inbox, named) {
  while (!stop.aborted) {
    const Began = now();
    try {
      const producer = await client.producer(inbox, named ? { id: settings.name, resume: true } : {});
      while (!stop.aborted) {
        await sleep(50);
        await sendUpTo(producer, inbox, producer.next + between(1, 20));
        if (named && between(0, 19) === 0) await replay(client, inbox);
      }
    } catch (error) {
      if (error.code !== "conflict") throw error;
      record("upset", { Began, Check: "worker-errors", Note: String(error) });
    }
  }
}

async function copy(block) {
  try {
    await block.readInbox(settings.relays[0], ({ subject, data, seq }) => ({ shard: block.first, subject, data: `${data} ${seq}` }));
    record("probe", { Check: "relay" });
  } catch (error) {
    record("probe", { Check: "relay", Note: ["lost", "closed"].includes(error.code) ? "" : String(error) });
    throw error;
  }
}

async function readEnds(client) {
  while (!stop.aborted) {
    await sleep(100);
    const [Began, Shard, events] = [now(), `${settings.pool}/${between(0, settings.poolShards - 1)}`, []];
    for await (const event of client.read(Shard, { last: between(1, 40) })) events.push(event);
    record("read", { Pass: newID(), Began, Shard, Spans: spansOf(events)[Shard] ?? [], Complete: true });
  }
}

async function followFeed(client) {
  const [Pass, options] = [newID(), { prefix: `${settings.pool}/`, fromNow: true, follow: true, share: { index: between(0, 3), of: 4 }, signal: stop }];
  try {
    for await (const page of client.feed(options)) {
      for (const [Shard, Spans] of Object.entries(spansOf(page.events))) record("read", { Pass, Shard, Spans, Note: "feed" });
    }
  } catch (error) {
    if (!stop.aborted) throw error;
  }
}

function relay(client) {
  const [plain, counted] = settings.relays;
  const copying = mayGiveUp(client.workBlocks(plain + settings.copySuffix, copy, { signal: stop }));
  return Promise.all([copying, publish(client, plain, !settings.earlier), publish(client, counted, false), readEnds(client), followFeed(client)]);
}

process.on("uncaughtExceptionMonitor", (error) => record("probe", { Check: "worker-errors", Note: String(error) }));

const slowClock = () => performance.now() * 0.9;
const client = await Client.connect({ leaseMs: settings.leaseMs, worker: settings.name, clock: slowClock, connectTimeoutMs: 3_600_000 });
if (settings.steady) {
  await keepSteady(client);
} else if (settings.relay) {
  await relay(client);
} else {
  const jobs = [
    client.work(settings.pool, (lease) => write(lease), { signal: stop }),
    client.workBlocks(settings.blockPool, writeBlock, { signal: stop }),
    client.consume(settings.group, readShare, { signal: stop }),
  ];
  await Promise.all([compete(client), ...jobs.map(mayGiveUp)]);
}
await mayGiveUp(client.close());
record("stop");
