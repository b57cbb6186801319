// The TypeScript workers of main.go. The argument is their number.
import { randomBytes } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { Client } from "../../clients/typescript/dist/src/index.js";

const event = randomBytes(200);
let [events, longestMs] = [0, 0];

async function append(lease, due) {
  await lease.append(event);
  [events, longestMs] = [events + 1, Math.max(longestMs, performance.now() - due)];
}

async function work(lease) {
  for (let due = performance.now(); ; ) {
    due -= (1000 / 12.5) * Math.log(1 - Math.random());
    if (due > performance.now()) await setTimeout(due - performance.now());
    void append(lease, due);
  }
}

for (let i = 0; i < Number(process.argv[2]); i++) {
  const client = await Client.connect();
  void work(await client.acquire(`${process.pid}-${i}`));
}
setInterval(() => {
  console.log(`${events} ${Math.round(longestMs)}`);
  [events, longestMs] = [0, 0];
}, 100);
