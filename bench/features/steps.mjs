// Does one job of main.go with the TypeScript client.
import assert from "node:assert";
import { randomBytes } from "node:crypto";
import { Client } from "../../clients/typescript/dist/src/index.js";

const [addr, step, name] = process.argv.slice(2);
const [n, size] = process.argv.slice(5).map(Number);
const text = Buffer.from(randomBytes(12 << 20).toString("base64"));
const client = await Client.connect({ addrs: [addr], discover: false });
const stop = new AbortController();
let began = performance.now();

function message(i) {
  const at = (i * size) % (15 << 20);
  return { subject: `parcel-${i}`, data: text.subarray(at, at + size) };
}

async function sendAll(to) {
  for (let i = 0; i < n; i++) await to.send(message(i));
  await to.flush();
}

async function countFeed(subject) {
  let events = 0;
  for await (const page of client.feed({ prefix: `${name}/in/`, subject })) events += page.events.length;
  return events;
}

async function consume(share) {
  let left = n;
  began = performance.now();
  for await (const page of share.pages()) if ((left -= page.events.length) <= 0) stop.abort();
}

function copy(block) {
  began = performance.now();
  return block.readInbox(`${name}/in`, ({ seq, subject, data }) => {
    if (seq === n) stop.abort();
    return { shard: seq % 16, subject, data };
  });
}

const steps = {
  publish: async () => sendAll(await client.producer(`${name}/in`)),
  append: async () => sendAll(await client.acquire(`${name}/own`)),
  async "publish-one"() {
    const producer = await client.producer(`${name}/in`);
    for (let i = 0; i < n; i++) await producer.publish(message(i));
  },
  async read() {
    let events = 0;
    for await (const _ of client.read(`${name}/in/0`)) events++;
    assert(events >= n);
  },
  feed: async () => assert((await countFeed()) >= n),
  async lookup() {
    for (let i = 0; i < n; i++) assert(await countFeed(`parcel-${i}`));
  },
  group: () => client.consume(`${name}/group`, consume, stop),
  inbox: () => client.workBlocks(`${name}/out`, copy, stop),
  async follow() {
    let [delaysMs, left] = [0, n];
    for await (const { data } of client.read(`${name}/live`, { last: 1, follow: true })) {
      delaysMs += performance.timeOrigin + performance.now() - Number(data.toString()) / 1000;
      if (--left === 0) return delaysMs;
    }
  },
};

const ms = (await steps[step]()) ?? performance.now() - began;
console.log((ms / 1000).toFixed(6));
await client.close();
