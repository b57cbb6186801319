"""One node of a set gets its bundles in time, but its peers' runs at only 800 kbit/s. The control has no limit."""

from secured import *

c = Secured(sets=1)
c.must("set", "drain", 0)
*peers, slow = c.stores
sh(f"tc qdisc add dev v{slow} root handle 1: htb; tc class add dev v{slow} classid 1:1 htb rate 800kbit")
for n in [] if CONTROL else peers:
    sh(f"tc filter add dev v{slow} protocol ip u32 match ip src 10.77.{n}.2 flowid 1:1")
for _ in range(300):
    c.put("t", [noise(400_000)])
    c.must("erase", "--no-wait")  # which ends a window
    runs = [len(c.runs_of(n, 1)) for n in c.stores]
    if runs[-1] > 50 + max(runs[:-1]):
        end(1, f"the slow node has piled up runs: the three have {runs}")
end(0, f"after 300 windows, the nodes have {runs} runs")
