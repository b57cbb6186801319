# Cases that cannot be told from ordinary use

Each of these was once listed as a wrong result. For each there are two runs in which the program has the same inputs, and of which one is ordinary use. So no
check can treat them differently, and the only choice is to allow both or refuse both. That much is proved here. Allowing both is a judgement, and each
section says what refusing would cost. Where refusing was cheap, we [did](bugs/history-that-version-3-gave-up-returns.md) [refuse](bugs/new-share-beside-first-release-positions-leaves-gaps.md).

A second reader agreed that the bundles and the source are unavoidable. A third tried the rest again. The lone founder is now refused, and the argument about
a server of version 3 [was wrong](bugs/history-of-version-3-passes-uncompared.md). The pipe is [now refused too](bugs/pipe-reader-that-dies-loses-what-it-had-taken.md), at the price of breaking what the manual of 0.5.0 allowed.

## A founder that is given only itself

In one run, an operator founds the cluster `test` with server 1 alone, and wants that. In the other, the operator types the same, but gives servers 2 and 3 a list of three.
Until one of those dials it, server 1 has the same flags, files and messages in both, and that can take any time. It must confirm appends in the first run, so it does in the second.

So [both are refused](bugs/lone-founder-confirms-appends-alone.md), and the first operator adds `--alone`. The second has no reason to.
An id from `init` has no such case, since it commits to the founders: a server that is given that id and other members is refused.

## Machines that all go back whole

In one run, all machines lose power at noon, and boot an hour later. In the other they run on, confirm appends, and at one o'clock boot from images of all their disks that were taken at noon. Every block of every
disk, every clock and every message is then the same, unless some node was left out of the images. The cluster must go on in the first run, so it does in the second. The same holds for the servers of an
earlier membership, which at noon were all that there were.

| Another way | Why not |
| --- | --- |
| Demand a vouch after every reboot of all servers | No cluster would survive a power cut unaided, and each would end all leases |
| Note each file's inode and time of birth, and distrust a copy | An image keeps both. Some file systems change them at a mount, where a power cut would then need a vouch |
| Distrust a disk whose last write is long ago | An outage can be as long, and wall clocks may be wrong |
| Sync the record before each confirmation | It goes back with the image all the same |

## Bundles whose verdicts are gone

A node stores a bundle before the log judges it. Let two bundles claim the same number with different payloads, as an old holder's and its successor's do. The node gets only
the first, and goes away. In one run the first counts, and in the other the second. The window is sealed at version 3, which drops its verdicts, the log is compacted, and both other
disks of the set are lost. Later appends can leave the state the same in both runs, and the node's disk is the same. Serving the bundle is right in one run, and gives a refused payload in the other.

So this case is refused already: the events are listed as lost before the operator agrees, and the bytes are kept. What is assumed is only that their last copy is a run.

## A pipe's reader that dies after it has read everything

`feed` saves its position only once the pipe is empty, and it sends the last event by itself. In one run the reader then waits for the end of its input, and handles
the events, as `sort` and `$(...)` do. In the other it waits in the same way, and dies. The feed sees the same until it exits, and a reader may wait for that exit. If it saves in the first run, it does in the second.

Refusing both breaks every script that captures a short feed, which is the commonest use. We refuse both all the same, since the other choice loses events in silence. The reader saves the position itself, with `--print-positions`.

| Another way | Why not |
| --- | --- |
| Close the pipe, and save once the reader has closed its end too | A reader that dies closes it as well |
| Wait for the reader's exit status | It is not the feed's child, and the shell of `$(...)` ends only after the feed |
| Refuse only a reader that is not the feed's parent | That breaks `feed \| jq`, and a parent can die too |
| Save a position from before the last event | Every run would repeat an event, and `sort` would still lose the others |
| Let the next run confirm the position | It knows no more of the reader than the last did |

The service still has those events. What is lost is the reader's place.

## A source that brings back what it has dropped

A worker has stored items 1 to 3, and has seen the source drop them. It stops. In one run nothing happens. In the other the source goes back to item 1, gives the numbers 2 and 3
to new items, and drops all three. The next worker gets the same id, first number and end in both, and there is no item to compare. No worker could have stored the new items, so all that is
lost is the report.

Refusing both stops every partition that has been idle for longer than its retention, at each handover.

## A restore that knows nothing of an earlier one

A backup is restored with an `--above` that is ahead of the clock. Later a copy of it is restored on another machine. That has the same backup, clock and files as a first restore, so it takes the time as its floor, and tokens go down.

Refusing both means that every first restore must be told that it is one. That input can be wrong in the same way, and the first restore has already said that all later ones need `--above`.

## A stale read of trimmed events

A server that hears nobody [cannot tell](eased-promises.md#trims-and-stale-reads) whether the others are down or have confirmed a trim. The reader has asked for that server's own view, with a key that the operator named for it. Refusing both ends stale reads.

## A source that has dropped the last stored item

A worker stores items 1 to 3 and stops. In one run the source drops them by age or by compaction. In the other it loses item 3, gives that number to a new item, and then drops
all three. The next worker sees the same in both. Here we refuse both, since the second run loses an item in silence. `NeverReuses` tells the client that the second cannot happen.

## An outdated answer about a source that has dropped everything

A worker has stored items 1 to 3, and has seen the source drop them. It is then told that the source has item 1 and ends there. In one run a deposed server said so. In the other the source has gone back, and goes on to give the numbers 2 and 3 to new items
and to drop all three. The next worker is told in both that the source begins at 4. Here too we refuse both, since the second run loses two items in silence, and a worker has seen the only sign of it that there will ever be.

## A cursor that the program makes itself

The service sees only a cursor's bytes, and never the source. A worker that goes on from the number 2 sends the same appends whether or not its source was created again.
Refusing both means refusing every cursor that is a number, which is right for a source that never reuses one, such as a table with row numbers.

## A restore at a minority of the old addresses

A client hears a stranger at one address, and nothing at the other two. In one run its cluster is gone. In the other it is cut off from two sound servers, and a rehearsal
of a restore has the third's address. Giving up in both would let an outage end leases, so the client waits and logs the stranger. A restore at new addresses looks like an outage in any case.

## A removed server that reaches nobody

In one run it is a member whose peers are down. In the other it was removed, and a key was then revoked. Its disk and its messages are the same. Refusing both takes the status and the metrics away in every
outage, and leaves no key that may vouch. Once it reaches any server that bars it, it refuses every key. If it has heard nobody since its start, [we refuse both](bugs/removed-server-shows-its-status-to-a-revoked-key.md), except for the keys that may vouch.

## A new client with one address and no key

In one run its user means the cluster at that address. In the other that cluster has taken the address over. The client's inputs are the same, unless it has kept something from an earlier run, which a container has not.
Refusing both means that no command works against `dev` without an id.
