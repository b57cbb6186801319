"""Each client appends 4 MiB through a proxy that passes a steady 64 kB/s, so the request needs 66 s. The control appends 2 MiB."""

import threading
from harness import *

RATE, EVENTS = 64_000, 2 if CONTROL else 4
PYTHON = """
import asyncio, os, sys, driftproof
async def main():
    async with driftproof.Client("127.0.0.1:7501", discover=False) as client, await client.acquire("python") as lease:
        print("appending")
        print("stored", await lease.append(*[os.urandom(1 << 20) for _ in range(int(sys.argv[1]))]))
asyncio.run(main())
"""
TYPESCRIPT = """
import { randomBytes } from "node:crypto";
import { Client } from "driftproof";
const client = await Client.connect({ addrs: "127.0.0.1:7502", discover: false });
const lease = await client.acquire("typescript");
console.log("appending");
console.log("stored", await lease.append(Array.from({ length: Number(process.argv[1]) }, () => randomBytes(1 << 20))));
await client.close();
"""
sent = {7501: 0, 7502: 0}


def carry(source, sink, port):
    due = 0
    try:
        while data := source.recv(4096):
            sink.sendall(data)
            if port:
                sent[port] += len(data)
                due = max(due, time.time() - 0.2) + len(data) / RATE
                time.sleep(max(due - time.time(), 0))
    except OSError:
        pass
    for s in source, sink:
        try:
            s.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def proxy(port):
    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    listener.bind(("127.0.0.1", port)), listener.listen()
    while True:
        client, door = listener.accept()[0], socket.create_connection(("127.0.0.1", 7400))
        for way in (client, door, port), (door, client, None):
            threading.Thread(target=carry, args=way, daemon=True).start()


c = Cluster()
for port in sent:
    threading.Thread(target=proxy, args=(port,), daemon=True).start()
time.sleep(0.5)
c.python("Python", PYTHON, EVENTS), c.node("TypeScript", TYPESCRIPT, EVENTS)
must(lambda: "appending" in log("Python") and "appending" in log("TypeScript"), 20, "the leases")
waiting = lambda: [name for name in ("Python", "TypeScript") if "stored 1" not in log(name)]
until(lambda: not waiting(), 140)
say(log("Python")[-300:], log("TypeScript")[-300:])
verdict(
    bool(waiting()),
    f"appends of {EVENTS} MiB not stored within 140 s: {waiting()}; the clients sent {[round(n / 2**20, 1) for n in sent.values()]} MiB",
)
