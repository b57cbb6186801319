# Zones: names, placement and the leader's home

## Problem

Nothing knew where a node was. `set add` took three nodes in one site without a word. The lead went to the lowest id and stayed there,
although an append from another site costs twice as much. A storage node in another site needed four times its absence to catch up.

## Who knows a node's zone

| Option | Why, or why not |
| --- | --- |
| Part of the membership, given with `member add` and `set add` | Kubernetes chooses a pod's zone after the cluster was founded. A running cluster could not add names without replacing its members |
| Only the node's own setting | Once a zone is dark, a new leader cannot say where its storage nodes were, which is when an operator asks |
| **The node's setting, which the leader commits when it changes** | **Built.** It costs one entry for each change, and none in a cluster with no names |

Gateways are not committed. Each door names its zone when it links to a server, and the leader passes those on with the list of doors.

`init` and `enroll` take `HOST@ZONE`, and refuse `--zone`. An operator's own `DRIFTPROOF_ZONE` would otherwise have put every node in one zone.

## What is worse

A group needs a zone that has half of its nodes. We first meant to refuse any change that adds such a zone. That would forbid every ordinary change
of three servers in three zones, since a fourth always makes two in one. So an even number counts as the best that one removal could make of it, and
`member replace` names the old server when it adds the new one, so that it is refused before the copying and not after.

The rule counts zones, and does not compare their names. A cluster in one zone can then move to another, one server at a time. A zone that the servers
need does not count against a set. A bad placement leaves the cluster healthy, or no cluster in one zone could ever be so.

## The home

The home is one more cause in [the judge's table](one-judge.md), so it cannot fight the others. The lead does not go to a server that is slow, full or cut off from
a set. It returns only once the rest after a handover for slowness is over, so that it could leave again at once. A home that cannot bear the lead is thus tried after
8 s, 16 s and so on, up to every 10 minutes, for about 2 s each time.

Servers in a preferred zone also campaign first. We expected that to save the second election, and wrote a test that said so. It failed in a third of its runs:
a server elsewhere won, as it must if the last entry reached only that one.

## Near before far

Doors rank servers, and servers rank storage nodes, by one figure: the same zone, another one nearby, and steps at 10, 40 and 130 ms. Comparing the raw round
trips would send all reads to whichever machine of one zone was a few microseconds nearer. Being well still comes before being near.

## Bytes between zones

We counted them by kind of connection, in `three-zones` at 100,000 events/s on a busy machine. An event of 200 bytes is about 97 in a compressed bundle.

| What crosses | Bytes for an event | |
| --- | --- | --- |
| The log, to two followers | 180 to 200 | The floor |
| Bundles, from two of the three gateways | 50 to 70 | The floor |
| Pages of the consumer group | 0 to 90 | Only while the zone's own server lags, as it often did on that machine |
| Runs, which one node sorted and two copied | 115 | |

Copied runs alone would break the target of 330, and a short run hides them, since they follow a whole window later. So each named zone now sorts for itself. A fault in sorting
would then give the same wrong run everywhere, so each also checks its own. By [the figures for one node](storage-node.md), the set spends 7.5 µs on an event where it spent 2.5.
A zone that has not begun a window after 2 s takes turns with the others again, so the most that a set can seal stays about the same. Merged runs are still copied.

## Catching up

A node fetched each missing bundle by a call of its own, eight at a time, which is 100 a second at 80 ms. A door makes several hundred.

| Option | Why, or why not |
| --- | --- |
| More calls at once | Each has a connection and a buffer of 1 MiB, and 160 ms would need hundreds |
| Cut the window, so that the node copies a run | It makes small runs, and does nothing for a node that one door cannot reach |
| **Ask for up to 4,096 bundles in one call** | **Built.** What does not come is fetched as before |

After 15 s away at 3,000 events/s and 80 ms, the node was still copying after 60 s. It is now whole in 3 s. Runs and snapshots have 4 MiB on their way for each step of distance,
where they had 4 MiB in all. We did not time that by itself.

## The scenarios

One run each over TLS on 32 cores, with steal of 0.3 to 1.6%. They are from before clients preferred their zone, pages were pushed and zones sorted for themselves.
We could not repeat them on a quiet machine afterwards, so none is shown to keep its bounds.

| Scenario | Kept | Missed, with the bound |
| --- | --- | --- |
| `slow-nodes` | Two elections, and a lasting p99 of 1.96 times the calm one | A longest wait of 1,335 ms (300) |
| `three-zones` | No election, and the group's lag | A p50 of 22 ms (8), a p99 of 123 (20), and 676 bytes between zones (330) |
| `region-dies`, cut to 48 s | One election, with a gap of 475 ms, and no healthy lease lost | A healthy p50 of 193 ms (135) and longest wait of 11 s (2), takeovers of 17.5 s (13.5), and a group 5 s behind (1). The hot stream's reader never caught up |

With those three changes, smaller runs on a busy machine gave 271 to 327 bytes between zones. `region-dies` at a twentieth of its rate then kept every promise, with a longest healthy wait of 2.9 s.
`slow-nodes` at a tenth had a longest wait of 675 ms. Its worst seconds were the first two of the slow gateway, whose clients spread their leaving over about that long.
