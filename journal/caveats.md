# The caveats and contradictions in the manual

## Problem

An independent reading of the manual of b4c77bc listed 58 caveats that weaken a promise (W), and 21 places where two
pages disagree (Z). Each is a bug to fix, a limit that cannot be avoided, or a sentence to correct. The files that are
named here are in [bugs](bugs).

## Caveats that were bugs, and are fixed

| Id | The manual admitted that | See |
| --- | --- | --- |
| W5 | A disk from when the cluster had one server may lead alone | disk-from-the-time-of-one-server-leads-alone |
| W10 | Accepting a loss deletes a stream's earlier events | accept-loss-deletes-events-with-sound-copies. The README has what is left |
| W13 | An erasure deletes the runs in `abandoned` whole | erasure-deletes-other-streams-abandoned-events |
| W14 | A full disk on the leader stops all appends | full-disk-on-the-leader-stops-all-appends |
| W18 | A restore takes what a backup of 3835a9c lacks as trimmed | old-backup-hides-lost-events |
| W19 | A backup succeeds though an older file of its chain is damaged | backup-succeeds-on-a-damaged-chain |
| W20 | A killed backup or prune leaves erased events with no mark | killed-backup-keeps-erased-events-unmarked |
| W24 | A revoked key gets stale reads from a server that was cut off | stale-read-serves-trimmed-events-and-revoked-keys |
| W31 | Without UDP, a renewal waits behind appends | renewals-wait-behind-own-appends-without-udp |
| W54 | A TypeScript lease is released at 64 MiB of sends that were not awaited | The bound is now 1 GiB, as [the limits](../docs/reference/limits.md) say |

## Caveats that are known issues

[The list of known issues](../README.md#known-issues) says what is left of W1, W2, W4, W7, W11, W16, W27, W34, W42, W46, W47, W48
and W51, and marks those for which a bug's file shows that no fix is possible.

## Limits that cannot be avoided

| Id | Limit | Why |
| --- | --- | --- |
| W3, W52, W53 | A worker with a frozen clock, or one that is paused just after `Held()`, acts as the holder. `run` cannot stop work that has left the machine | A process cannot see time that is hidden from it, nor call back what it has sent. The token is the defence, and appends always check it |
| W6 | A server's memory that is restored from a snapshot can break any promise | Memory, witness and disk then agree with each other, as after a long pause, and the server has forgotten its votes |
| W8, W9 | With most disks bad the cluster stops, and a vouch may lose events | The disks that are left cannot prove what the others confirmed. The only choices are to wait or to risk a loss, and the operator makes that choice |
| W15, W17, W29 | A restore drops later appends, cannot stop the old cluster, and cannot know of later revokes | A backup holds nothing from after its instant. The new cluster has another id, and keeps only the keys that the operator names |
| W22, W40 | An erasure waits for a node that is down, and a read waits for the set that has its events | Any other answer would be wrong |
| W28 | A client with a very wrong wall clock cannot connect | A client that ignored dates would accept a certificate for ever, and there are no revocation lists |
| W30, W33 | A session with only datagrams, or with none, ends in time | From the service's side, a worker that is cut off is the same as a dead one, whose shards must move. Grace covers the case in which nearly all fall silent together |
| W35, W36 | A request whose caller gave up may still take effect | It may already be in the network. The stamp or the cursor tells afterward |
| W37 | A repeated append cannot be compared once it is trimmed | The events are gone, and the answer says so |
| W38 | Two calls of `AppendMany` can overtake each other | Separate requests have no order. The later one is refused as out of order, so nothing is stored wrongly |
| W39 | A stale read may miss recent events | The caller asked for an answer without a majority |
| W49, W50 | A source may drop items in a long outage, and an import can miss rows that are committed late | Driftproof sees only what the source gives it |
| W57 | 3835a9c may have lost events with no record | Nothing is left to recover them from |

## Limits that were chosen

These could be otherwise, at the price that is given. None loses a confirmed event or breaks one of the eight promises.

| Id | Limit | The alternative |
| --- | --- | --- |
| W12 | The archive holds the only copy of a run | Copies on the nodes would defeat its purpose. The background check now reads archived runs too |
| W21 | A check or a restore may fail during a prune | A lock in the repository would outlive a killed command. The failure is loud, and harms no backup |
| W23 | Trimmed bytes stay until an erasure | Each trim would rewrite every run of the stream |
| W25, W26 | A group's keys read its streams, and keys of 3835a9c keep their reach | An admin whose key covers both has granted the first. Narrowing old keys would stop working programs, so the lists show their reach |
| W32, W56 | A door's renewals, and a cluster's shards, pools, keys and sets, are bounded | Each bound is stated and refuses clearly. A shard that was freed could give its tokens and numbers again |
| W41, W45 | A new feed begins with what is kept, and a change of shares repeats events | Otherwise no feed could begin on a cluster with retention. Repeats can be told by their numbers |
| W43 | Retention does not wait for a group | One stopped consumer would fill the disks. The group is told what it missed |
| W44 | A group remembers 256 skips | A seek can bring any of them back into reach, so none is ever done with, and a refusal would stop all skips for the group's life. A forgotten skip delivers the event again |
| W55 | Retention may run late | Exact limits would need a time for every event in memory. It never runs early |
| W58 | A node that is catching up can raise the disk alert, and a restarted server's counters jump | Such a node can really fill its disk, so the alert is not silenced. The counters are the replicated state's, which is why all servers agree on them |

## Contradictions

| Id | Outcome |
| --- | --- |
| Z1, Z2, Z4 | They went with W18, W5 and W14. The guarantees now count a disk that has lost its witness among the bad ones |
| Z3 | The runbook was wrong: see runbook-restores-though-a-disk-is-left |
| Z5 | It is W2 |
| Z6 | The runbook's list of actions that can lose data is longer |
| Z7, Z8 | The guarantees name the two uses of a wall clock, and say where a read from a time begins. See read-from-a-time-skips-events-after-clock-step |
| Z9, Z10, Z12, Z14, Z15, Z17 | The general sentence now names the exception that the other page had |
| Z11 | The client's page means an outage of the service, and says so |
| Z13 | The changelog meant a handler that is stuck while its worker stops |
| Z16 | Both pages say that an empty position means the beginning. Leaving the argument out is another call |
| Z18, Z19, Z20 | The words were too loose, and are corrected |
| Z21 | The request had a new leader wait out the longest lease. Leases are in the log, so a new leader waits out exactly what is left of each: see [failover](failover.md) |
