# The steady state and the highest rate, between machines

Every figure is one run with TLS, with every event read back and checked. None had a violation or lost a healthy lease. A VM's network passes about 210 MB/s, and less between some pairs.

## Thirty minutes of the ordinary day

`steady` ran at 0019f35 with its full length and its rule of ten minutes. Ten minutes of events do not fit one VM's disk, so it had two sets, on VMs of 4 cores.

| Measure | Result |
| --- | --- |
| Events checked | 905 million |
| Wait: p50, p99, longest | 16.4, 38.3 and 206 ms |
| The last five minutes' p99 against the first five's | 0.81, where 1.25 is allowed |
| Group of 8: p50 and p99 lag | 80 and 858 ms. **The file's bound of 250 ms is missed,** but the group read the full rate to the end |
| The most on one storage node: disk, memory, open files | 11.1 GiB, 1.5 GiB and 295, with 147 runs at the end |
| Erasure | 113 s |

The report has only the first, last and largest values for memory and files. That they level off rests on an earlier run of 23 minutes, in [audit-runs](measurements/audit-runs.md).

## Five million, and why not ten

`five-million` ran at f20a11d on 48 VMs, with 18 gateways and 75 connections. It confirmed 4.98 million events/s through a killed storage node and a killed leader, and left none unconfirmed.
The p50 was 61 ms. **The bound of 1 s is still missed:** the longest gap was 1.4 s, and the connection with the busiest shard fell up to 16 s behind.

The next limit is that connection. A client may have 3.5 MiB unanswered for a set, which is 260,000 of these events a second when answers take 60 ms, and that shard alone has 150,000 at this rate.
Apply is no longer the limit: on the last leader, it took about half a core.

We did not run 10 million. It needs some 100 VMs, and by our arithmetic the leader's network would stop it first: 7 million appends a second are 150 MB/s in and 180 out.

## A thousand nodes

| Commit | VMs | Longest takeover (13 s allowed) | Healthy workers' p99 |
| --- | --- | --- | --- |
| About ed2009f, with the strongest [pacing](pacing-clients.md) | 21 | 11.7 s | 1.2 s |
| 75d04a3 | 41 | 15.7 s | 5.1 s |

Both had four gateways, which is few for these VMs' limit on packets. We do not know whether the gentler pacing or the other machines made the second run worse.
