"""Programs in Java, Python and TypeScript that hold a named lease, with discovery off, and append ten times a second.

They print "stored" and the time, or "failed". The argument "discover" turns discovery on.
"""

import re
import time

from harness import log

CODE = {
    "java": r"""
class Main {
  public static void main(String[] a) throws Exception {
    Lease lease = Client.builder().discover(a[1].equals("discover")).connect().acquire(a[0]);
    try {
      for (;; Thread.sleep(100)) {
        lease.append(Message.of("x"));
        System.out.println("stored " + System.currentTimeMillis());
      }
    } catch (DriftproofException e) {
      System.out.println("failed: " + e);
    }
  }
}
""",
    "python": r"""
import asyncio, driftproof, sys, time
async def main():
    client = await driftproof.Client(discover=sys.argv[2] == "discover").connect()
    lease = await client.acquire(sys.argv[1])
    try:
        while True:
            await lease.append(b"x")
            print("stored", int(time.time() * 1000))
            await asyncio.sleep(0.1)
    except driftproof.DriftproofError as e:
        print("failed:", repr(e))
asyncio.run(main())
""",
    "typescript": r"""
import { Client } from "driftproof";
import { setTimeout as sleep } from "node:timers/promises";
const lease = await (await Client.connect({ discover: process.argv[2] === "discover" })).acquire(process.argv[1]);
try {
  for (;; await sleep(100)) {
    await lease.append("x");
    console.log(`stored ${Date.now()}`);
  }
} catch (e) {
  console.log(`failed: ${e}`);
}
""",
}


def hold(cluster, language, name, env=None, mode="fixed"):
    return getattr(cluster, language)(name, CODE[language], name, mode, env=env or {})


def longest_wait(name, since):
    """Returns the longest time, from `since` until now, in which the program stored nothing."""
    times = [int(t) / 1000 for t in re.findall(r"stored (\d+)", log(name))]
    times = [since, *(t for t in times if t > since), time.time()]
    return round(max(b - a for a, b in zip(times, times[1:])), 1)


def failure(name):
    return "".join(re.findall(r"failed: (.*)", log(name)))
