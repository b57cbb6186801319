from dp import *

c = Cluster()
reader = spawn("reader", os.environ["PROGRAM"], c.door(1), "plain" if CONTROL else "gzip", env=c.env_for(c.new_key("reader", "read")))
if not until(lambda: "following" in log("reader"), 90):
    raise SystemExit("set-up: " + log("reader"))
say(log("reader").strip())
# Another client, with another key and connection and no compression, appends one event of 100 KB and retries as rule 7 says.
key = c.new_key("writer", "write")
append = {**c.lease("dock", key=key), "seq": 1, "events": [b64(b"x" * 100_000)]}
for tries in range(1, 41):
    status, code, reply = c.call("Append", append, key=key)
    if status == 200:
        verdict(False, f"the append was stored at try {tries}")
    if code != "UNAVAILABLE" and status != 0:
        raise SystemExit(f"set-up: {status} {reply}")
    if status:
        refusal = reply["message"]
    time.sleep(1)
say(c.must("status").splitlines()[0], "/readyz:", c.get("/readyz")[0])
verdict(True, f"an idle door refused another client's append 40 times in 40 s: {refusal}")
