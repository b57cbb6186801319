"""100 request handlers share a lease. Each awaits its own append of 1 MiB. The control has 50."""

from harness import *

c = Cluster()
w = c.node(
    "w",
    """import { Client } from "driftproof";
const c = await Client.connect(), lease = await c.acquire("dock"), event = Buffer.alloc(1 << 20, 120);
const r = await Promise.allSettled(Array.from({ length: Number(process.argv[1]) }, async () => await lease.append(event)));
const failed = r.filter((x) => x.status === "rejected");
console.log(`${failed.length} of ${r.length} appends failed, held=${lease.held}`, failed[0]?.reason.message ?? ""); await c.close();""",
    "50" if CONTROL else "100",
)
must(lambda: w.poll() == 0, 60, "the client's end")
verdict("held=true" not in log("w"), log("w").strip())
