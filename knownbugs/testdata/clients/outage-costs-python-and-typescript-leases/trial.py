"""Three servers and four gateways go off for 38 s, so that packets to them vanish. Two servers come back, and the rest stay off."""

from harness import *

CLIENTS, GO_CLIENTS = 40, 6  # under 100 sessions in all, or service time would stop for them
PYTHON = """
import asyncio, sys, driftproof

async def one(n):
    await asyncio.sleep(n / 12)  # so that the renewals are spread
    async with driftproof.Client() as client:
        lease = await client.acquire(f"python/{n}")
        await lease.append(b"before")
        print("ready", n)
        while lease.held:
            await asyncio.sleep(0.1)
        try:
            await lease.append(b"after")
            print("kept", n)
        except driftproof.AppendError as error:
            print("lost", n, error)

async def main():
    await asyncio.gather(*map(one, range(int(sys.argv[1]))))

asyncio.run(main())
"""
TYPESCRIPT = """
import { setTimeout } from "node:timers/promises";
import { Client } from "driftproof";
await Promise.all(Array.from({ length: Number(process.argv[1]) }, async (_, n) => {
  await setTimeout(n * 1000 / 12);
  const client = await Client.connect();
  const lease = await client.acquire(`typescript/${n}`);
  await lease.append("before");
  console.log(`ready ${n}`);
  while (lease.held) await setTimeout(100);
  await lease.append("after").then(() => console.log(`kept ${n}`), (error) => console.log(`lost ${n} ${error.message}`));
  await client.close();
}));
"""
GATEWAYS = int(os.environ.get("GATEWAYS", 4))
gateway_ports = [7410 + g for g in range(GATEWAYS)]
c = Cluster(init=["--gateway", ",".join(f"127.0.0.1:{p}" for p in gateway_ports)] if GATEWAYS else [])
gateways = [
    spawn(f"gateway{g}", BIN, "gateway", "--config", f"{c.dir}/gateway-{g + 1}/driftproof.toml", env=c.bare) for g in range(GATEWAYS)
]
must(lambda: all(f":{p}" in c.must("status") for p in gateway_ports), 20, "the gateways")
c.python("python", PYTHON, CLIENTS), c.node("typescript", TYPESCRIPT, CLIENTS)
go = [spawn(f"go{n}", BIN, "append", f"go/{n}", "--timeout", "10m", env=c.env, stdin=subprocess.PIPE, bufsize=0) for n in range(GO_CLIENTS)]
for p in go:
    p.stdin.write(b"before\n")
count = lambda name, word: len(re.findall(rf"(?m)^{word} ", log(name)))
must(lambda: count("python", "ready") == count("typescript", "ready") == CLIENTS, 40, "the workers")
time.sleep(4)

doors = ", ".join(map(str, [7400, 7401, 7402, *gateway_ports]))
nft(
    f"table inet t {{ set off {{ type inet_service; elements = {{ {doors} }}; }}; "
    "chain i { type filter hook input priority 0; th dport @off drop; th sport @off drop; }; }"
)
for p in *c.procs.values(), *gateways:
    p.kill(), p.wait()
say("all machines are off")
time.sleep(38)
c.start(1), c.start(2)
nft("delete table inet t" if CONTROL else "delete element inet t off { 7400, 7401 }")  # in the control, the dead doors refuse at once
say("servers 1 and 2 are back")
for p in go:
    p.stdin.write(b"after\n"), p.stdin.close()
c.must("append", "probe", "--addr", f"{c.door(1)},{c.door(2)}", input=b"x\n")
say("the cluster takes appends")
must(
    lambda: all(count(n, "kept") + count(n, "lost") == CLIENTS for n in ("python", "typescript")) and all(p.poll() is not None for p in go),
    70,
    "the outcomes",
)
print(*re.findall(r"(?m)^lost.*", log("python") + log("typescript"))[:2], sep="\n")
py, ts = count("python", "lost"), count("typescript", "lost")
verdict(
    py + ts > 0,
    f"leases lost to the outage: Python {py} of {CLIENTS}, TypeScript {ts} of {CLIENTS}, Go {sum(p.poll() != 0 for p in go)} of {GO_CLIENTS}",
)
