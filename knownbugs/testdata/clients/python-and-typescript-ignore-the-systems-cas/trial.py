"""The cluster's CA is added to the system's bundle, in this trial's own mount namespace, and DRIFTPROOF_TLS is set."""

from harness import *

PYTHON = """
import asyncio, driftproof
async def main():
    async with driftproof.Client(connect_timeout=5) as client:
        await client.describe("x")
asyncio.run(main())
"""
TYPESCRIPT = """
import { Client } from "driftproof";
const client = await Client.connect({ connectTimeoutMs: 5000 }).catch((error) => { console.log(error.message); process.exit(1); });
await client.describe("x");
await client.close();
"""
SYSTEM = "/etc/ssl/certs/ca-certificates.crt"
c = Cluster()
open(WORK + "/bundle", "w").write(open(SYSTEM).read() + open(c.env["DRIFTPROOF_CA"]).read())
subprocess.check_call(["mount", "--bind", WORK + "/bundle", SYSTEM])
for name in "SSL_CERT_FILE", "SSL_CERT_DIR", "NODE_EXTRA_CA_CERTS", "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH":
    c.env.pop(name, None)
if not CONTROL:  # the control names the CA's file
    del c.env["DRIFTPROOF_CA"]
c.env["DRIFTPROOF_TLS"] = "true"
c.must("describe", "x")
failed = [name for name, p in (("Python", c.python("Python", PYTHON)), ("TypeScript", c.node("TypeScript", TYPESCRIPT))) if p.wait(60)]
for name in failed:
    print(name + ":", log(name).strip().splitlines()[-1][:400])
verdict(bool(failed), f"the command connects, and these clients do not: {failed}")
