"""One node of a NATS cluster of three is restarted with SIGTERM: the one that has the worker's consumer, but not its connection."""

from nats import *

c = Cluster()
routes = ",".join(f"nats://127.0.0.1:{6222 + i}" for i in range(3))
nodes = [
    Nats(4222 + i, f"nats{i}", ["--name", f"n{i}", "--cluster_name", "c", "--cluster", f"nats://127.0.0.1:{6222 + i}", "--routes", routes])
    for i in range(3)
]
n = nodes[0]  # it is never restarted, and the worker is connected to it
time.sleep(5)
n.create(0, num_replicas=3)
c.must("pool", "create", "scans", "--shards", "1", "--partitions", "1")
stored = lambda: [e["data"] for e in c.events("scans/0")]
consumers = lambda: n.must("$JS.API.CONSUMER.LIST.SCANS_0")["consumers"]
for i in 1, 2, 3:
    n.publish(0, f"scan {i}")

for _ in range(20):  # NATS places a consumer at random
    worker = spawn("worker", os.environ["WORK"] + "/nats", env={**c.env, "NATS_URL": n.url})
    consumer = must(consumers, 20, "the worker's consumer")[0]
    host = int(consumer["cluster"]["leader"][1:])
    if host != 0:
        break
    worker.terminate(), worker.wait()
    n.request(f"$JS.API.CONSUMER.DELETE.SCANS_0.{consumer['name']}")
must(lambda: host != 0 and len(stored()) == 3, 20, "the first scans")

victim = nodes[3 - host if CONTROL else host]  # the control restarts the third node
victim.process.terminate(), victim.process.wait()
victim.start()
say("restarted", victim.name, "and the consumer is on", nodes[host].name)
time.sleep(12)  # for NATS's elections
for i in 4, 5, 6:
    n.publish(0, f"scan {i}")
published = time.time()
if not until(lambda: len(stored()) == 6, 20, step=0.5):
    for info in consumers():
        say(
            "20 s later NATS answers, and says:",
            {k: info[k] for k in ("num_pending", "num_waiting")},
            "delivered",
            info["delivered"]["consumer_seq"],
        )
whole = until(lambda: len(stored()) == 6, 90, step=0.5)
waited = time.time() - published
print(log("worker")[-600:], end="")
verdict(waited > 30, f"scans that a healthy NATS had confirmed were {'' if whole else 'still not '}stored after {waited:.0f} s")
