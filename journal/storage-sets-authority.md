# The voters' and the door's part of storage sets

**Problem.** Events left the Raft log ([the roofline](event-path-roofline.md) says why). The log must still be the only authority on which bytes are events,
through restarts, lost disks, changes of leader and changes of set. These were choices on paper unless they give a number.

## Who joins the receipts

| Option | For | Against |
| --- | --- | --- |
| Nodes report to the leader, which proposes heads | One hop fewer | The leader keeps order and gaps for each door and set, and every node reports again to each new leader |
| **The door gathers receipts and submits heads** | The door already resends in order to a new leader. The leader keeps nothing | One more hop |

A second verdict on a bundle can only add appends, so apply keeps no state for a door. A refused bundle is answered Busy, and its clients send again. Storing it
again in the door was dropped: the bundles behind it would be out of order in any case, and refusals come only with a restart or two quick cuts.

## One bundle an entry

Several bundles could share an entry. But Raft already shares a sync and a message among entries, and with one each, a log index names one verdict of a set,
so runs and feed positions keep their released meaning.

## Secrets

A session's secret is 8 of a head's 14 bytes, and cannot be compressed.

| Option | Why not |
| --- | --- |
| A shorter secret | A writer could guess another's |
| One hash of all of a bundle's secrets | One fenced append spoils it, and every handover has some |
| The door remembers what it has seen confirmed | A table of all shards in each door, and a cache miss for each append |
| **The leader checks them on arrival, and cuts them off** | Chosen. A token's secret never changes, so the check cannot go stale. If one is wrong they all stay, and apply fences as before |

## Bundles that ride

Bundles of set 0 up to 8 KiB stay in the log entry, so an idle append still takes one sync. A released log replays by the same path. That threshold was a guess, and [is now 32 KiB](rounds.md#the-riding-threshold).

## Cuts

The state machine cuts by weight, by the bytes that rode, by age and after a pause. A bundle may get its verdict in the window that it names or the next, so the
bundle log can drop it only when both are sealed. A pause therefore cuts twice. Without that a full disk, which takes no appends, would never get that space back.

Servers replay a released log from different snapshots, so their ledgers differ until the first seal after the upgrade. Those verdicts have no digest, are all in window 0 and
count toward no bound, so no result depends on the difference.

## What the model checker found

Status called a wiped node whole for up to a second after a receipt of its old disk had counted. A restart now makes every earlier verdict due.
And a node that leaves a set and returns has incarnation 0 again, so an old report could bring back a dead process. The first incarnation now needs a report that was asked for after the listing.

## Repeats

The leader used to compare a repeated HTTP append with the stored one, which held up that bundle's answers and needed a patience, a cache and lingering reads.
It no longer has the bytes. The door now sends a hash of each event as an ordinary query. A caller who forges a collision fools only itself.
The cost: an earlier cursor can be compared only while its bundle is in the bundle log, where it used to be while its entry was in the Raft log.

## The feed

A position has a place for each set. A set could wait only for the sets that its slots came from. Instead no set passes an index at which any slot moved until all have reached it.
Moves are rare, and a set that is down holds up feeds in any case.

## What went

Spreading, holds and gathering, the special case for loopback, the leader's comparing, the request to cut the log, and the rule that a snapshot waits for a run.
