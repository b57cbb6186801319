// The TypeScript workers of main.go.
import assert from "node:assert/strict";
import { randomFillSync } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { Client } from "../../clients/typescript/dist/src/index.js";

const eventBytes = 200;
const floodMs = 3000;
const waits = [];

async function append(lease, seq, due) {
  const event = randomFillSync(Buffer.allocUnsafe(eventBytes));
  event.writeBigUInt64BE(BigInt(seq));
  assert.equal(await lease.append(event), seq);
  waits.push(Math.round(1000 * (performance.now() - due)));
}

async function work(lease, rate) {
  for (let seq = 1, due = performance.now(); ; seq++) {
    due -= (1000 / rate) * Math.log(1 - Math.random());
    while (due > performance.now()) await setTimeout(due - performance.now());
    void append(lease, seq, due);
  }
}

async function fleet(rates) {
  for (const [i, rate] of rates.entries()) {
    const client = await Client.connect();
    void work(await client.acquire(`${process.pid}-${i}`), Number(rate));
  }
  setInterval(() => console.log(waits.splice(0).join(" ")), 100);
}

function check({ seq, data }) {
  assert(data.length === eventBytes && data.readUIntBE(2, 6) === seq, "an event has other bytes than were sent");
  return 1;
}

async function catchUp(job, name) {
  const client = await Client.connect();
  const began = performance.now();
  let count = 0;
  if (job === "read") for await (const event of client.read(name)) count += check(event);
  else for await (const page of client.feed({ prefix: name })) for (const event of page.events) count += check(event);
  console.log(count, Math.round(1000 * (performance.now() - began)));
  await client.close();
}

async function flood(size) {
  const event = randomFillSync(Buffer.allocUnsafe(size));
  const send = async (what, leases, wait = false) => {
    const began = performance.now();
    let rounds = 0;
    for (; performance.now() - began < floodMs; rounds++) {
      for (const lease of leases) await (wait ? lease.append(event) : lease.send(event));
    }
    for (const lease of leases) assert.equal(await lease.flush(), rounds + 1);
    console.log(`${what}: ${Math.round((1000 * rounds * leases.length) / (performance.now() - began))} events/s`);
  };
  const client = await Client.connect();
  await send("one append at a time", [await client.acquire("lone")], true);
  await send("send and flush, one shard", [await client.acquire("hot")]);
  const leases = await Promise.all(Array.from({ length: 1000 }, (_, i) => client.acquire(`flood-${i}`)));
  await send("send and flush, 1,000 shards", leases);
  await client.close();
}

const [job, ...rest] = process.argv.slice(2);
if (job === "fleet") await fleet(rest);
else await (job === "flood" ? flood(Number(rest[0])) : catchUp(job, rest[0]));
