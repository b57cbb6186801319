# Six promises that were reworded

## The problem

Between b4c77bc and 038032ff, tests showed that six sentences of the manual were not true, and each sentence was weakened. This entry asks of each whether
the system could keep it instead.

| The promise | Outcome |
| --- | --- |
| Readers use at most half of a server's cores | Restored, by an estimate that rests on single runs |
| "Degraded" means that something needs attention | Restored for slow disks and for servers' CPUs, and not for slow links or doors |
| `group peek` shows the event that a share keeps failing on | It holds as first worded. No system that hands out whole pages can do it after one failure |
| A trimmed event is unreadable at once | Holds for every key but an outage key, and not in a cluster that has no keys. No system can do more |
| A recall that goes unanswered for one lease time is revoked | Holds. One that waits for the service cannot be, under promise 8 |
| An outage of any length only suspends a lease | No system can keep it for the worker's own network |

## Readers' half of the cores

Eight HTTP readers of small events kept 1.36 of a server's two cores busy. In a profile of 8.2 s of processor time, 5.1 s were in turns, of which 4.0 s were the
door's. Writing and encrypting took 1.1 s, and the rest was mostly the garbage collector.

| Option | Why not |
| --- | --- |
| Write within the turn | A reader that stops reading would keep its turn. The collector still runs outside |
| Give readers fewer turns | Two cores already have only one |
| Measure the process's use, and rest when it is high | It cannot tell readers from appends, so a busy server would starve its consumers |
| **Rest for an estimate of the work outside** | Chosen |

The first try charged three quarters of each of the door's turns, which is 3.1 s over 4.0 s. That gave 38% for small events. But events of 100 kB still took 61% over HTTP
and 65% with the Go client, which the earlier trial had never tried. Their cost is in the bytes, so each page is also charged 1.5 µs for each KiB.

| Eight readers, two cores | Share before | Share after | Reads in 8 s before | After |
| --- | --- | --- | --- | --- |
| HTTP, small events | 55% | 44% | 1,194 | 904 |
| Go, small events | 35% | 34% | 1,466 | 1,498 |
| HTTP, 100 kB | 55% | 41% | 4,674 | 2,758 |
| Go, 100 kB | 52% | 44% | 511 | 397 |

Each figure is one run on a machine that was busy with other work, which lowers them all: the first had been 67% and 70% a few minutes earlier. The constants
fit this machine, and one with slower encryption will go over. Payloads that a door fetches for a Go feed straight from a storage node are not charged.

A rest is a timer, and a clock that stands still would never end it. So none begins after a turn that took no time, and all end if two requests see the same time.

## Slow nodes

The simple way is to call the cluster degraded whenever a node counts as slow. But a server 15 ms from the others counts as slow, so a cluster over two regions would never
be healthy, and `status --wait` would never end. From inside, a long link and a slow one look the same. Only the operator knows which was meant.

A node's own delay does not grow with distance. A slow server now blames itself if it keeps its peers' probes waiting twice as long as their answers take to reach it. A slow
storage node is blamed if its write took twice as long as the leader's poll. Either makes the cluster degraded.

A storage node or a gateway that is short of CPU shows only in its round trip, like a far one. That could be told apart if such a node reported how long a request waited in it,
which is not built.

## `group peek`

A handler fails on a page, and the service learns nothing of which event was at fault. So after one failure, any event of the page may be the one. Only pages of one
event would avoid that, at one round trip and one save for each event. Two failures would do if the next holder took the failed page one event at a time, but that is up to
65,535 round trips after every brief outage of a consumer's database. Narrowing the page 64-fold at each failure takes four failures and at most 72 small pages.

The first wording was "if the share keeps failing", and that is true. The manual has it again, with the number.

## Trims and stale reads

A stale read exists to be answered by a server that hears nobody. That server cannot tell whether the others are down, or have confirmed a trim without it. So either it refuses
in both cases, which ends stale reads, or every trim waits for every server, and one dead server then stops retention until the disks are full.
[The earlier entry](bugs/stale-read-serves-trimmed-events-and-revoked-keys.md) has the options. A lease on stale reads would bound the delay, but they would then end that long into an outage.

The default has changed sides, though. A stale read now [asks a majority](keys-in-an-outage.md) unless its key is an outage key, so the promise holds for every other key.

## Recalls

Let a worker have sent appends that the overloaded service answers only after two lease times, and let its shard be recalled. If the service revokes after one, load alone has
cost a lease and refused appends, which promise 8 forbids. If it waits, the handover takes longer than one lease time. There is no third way, since the next holder needs the
cursor of the last of those appends. Bounding the backlog by time makes the case rare, but a link can slow down after the appends were taken.

A worker that says it is waiting has answered the recall. One that does not is still revoked after one lease time, as first promised. The bound of six is for a worker that says so falsely.

## Outages

To the service, a worker whose network is out and a worker that has died are the same: no renewal comes. If that never ended a lease, no dead worker's shard would ever be taken
over. The service can spare leases only when the silence is evidence about something else: when it has no majority itself, or when nearly a whole large fleet falls silent at once. It does both.
