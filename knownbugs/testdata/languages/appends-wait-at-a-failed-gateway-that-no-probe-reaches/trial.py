"""Each client reaches two gateways through a round-robin TCP load balancer, so its two connections go to different ones.

The gateway that has the appends is paused, and the balancer takes it out at once. In the control, both connections lead to it.
"""

import signal
import time

from balancer import Balancer
from harness import CONTROL, Cluster, log, said, say, until, verdict
from holders import CODE, failure, hold, longest_wait

c, balancers = Cluster(gateways=2), {}
for i, name in enumerate(CODE):
    balancers[name] = Balancer(7700 + i, [7500] if CONTROL else [7501, 7500])
    hold(c, name, name, {"DRIFTPROOF_ADDR": balancers[name].addr})
for name in CODE:
    said(name, "stored")
time.sleep(6)
for balancer in balancers.values():
    balancer.backends = [7501]
paused = time.time()
c.kill("gateway-1", signal.SIGSTOP)
time.sleep(8)
before = {name: log(name) for name in CODE}
until(lambda: all(log(name) != before[name] for name in CODE), 80)
waits = {name: longest_wait(name, paused) for name in CODE}
say({name: failure(name) for name in CODE})
verdict(max(waits.values()) > 5, f"the longest waits of an append, in seconds: {waits}")
