// A worker that stores each item of its shards once, in order, however it crashes or pauses.
//
//   driftproof pool create scans --shards 4
//   node dist/examples/worker.js scans

import { homedir } from "node:os";
import { setTimeout } from "node:timers/promises";
import { Client, type Lease, shutdownSignal } from "driftproof";

/** Copies a shard's source into its stream. Here the source just counts. */
async function handle(lease: Lease): Promise<void> {
  let position = Number(lease.cursor.toString()); // from the grant, never from memory
  while (!lease.draining) {
    position++;
    const seq = await lease.append(`scan ${position}`, { cursor: String(position) });
    console.log(`stored ${lease.shard} token ${lease.token} number ${seq}`);
    await setTimeout(50, undefined, { signal: lease.signal });
  }
}

const [pool = "scans"] = process.argv.slice(2);
await using client = await Client.connect({ identityDir: `${homedir()}/.cache/driftproof` });
await client.work(pool, handle, { signal: shutdownSignal() });
