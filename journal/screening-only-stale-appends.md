# Screening only the appends that may be stale

## Problem

An append can lie in a paused door or a proxy while its client stores it another way, and it is then trimmed and erased. A bundle is stored before apply finds it to be a repeat, so
the late copy would [put the erased bytes on disk again](bugs/paused-door-writes-erased-bytes-again.md). From a cluster's first erasure on, a door therefore had a server screen every bundle.

The manual called that one more round trip. With three servers 30 ms apart and a gateway beside the leader, the median wait went from 34 ms to 168 to 175, for ever. The question went to a follower,
which first took a barrier, and bundles left in order, so all waited for the slowest question.

## Options

Only the last two were built.

| Option | Why or why not |
| --- | --- |
| Screen for some minutes after each erasure | [A proxy outlasted that](bugs/proxy-outlasts-the-screening-of-appends.md) |
| The leader screens before it logs | No round trip, and no change to clients. But it is too late for any set other than 0 |
| The door remembers each shard's last confirmed number | A cache miss for each append, and most of two million shards are new to a door |
| The door keeps each stream's first number | With retention, that is a copy of the servers' largest table |
| **An append says which erasure it is younger than** | No round trip. It needs the client's help, so it serves only the Go client |
| **For the others, screen without a barrier** | One round trip from a gateway, and none at a server's own door |

## The mark

A batch that was made after its client had heard of an erasure cannot have been trimmed before that erasure. So each answer carries the latest erasure's mark, and the client writes it into each new batch, where it
stays through every resend. The door passes an append whose mark is the latest, and screens any other. After an erasure, each client thus has one flight screened.

- **It is a prefix of the item, of 12 bytes.** A field of the frame would be smaller for a busy client, but each transport would have to know of it, and batches of one frame can differ.
  Spare bits of the tag would cost nothing, but they wrap, and nothing bounds how many erasures a proxy sleeps through.
- **It mixes the epoch with the index, and is compared for equality,** since a recovery can use an index again.
- **Doors give marks only from version 5.** A door of 038032ff would take the prefix for a garbled append. The first draft had the client forget its mark at each move, which would have screened a whole fleet just as its door failed.

## Screening before packing

Doubted appends wait outside the bundles, so they hold up no other client, and no bundle is unpacked again. A sender's later appends must not overtake them. The obvious rule, to screen those too while any is waiting, never
lets a busy sender out. So a later append joins the screening that has its sender's last doubted one, and is not asked about.

A bundle that was still filling when the door heard of an erasure is turned back with `Busy`. That is about a millisecond of appends, once for each erasure.

## No barrier

The erased events were trimmed before the erasure's entry, so any server that has applied that entry can say that an append has none of them. The door names the erasure, and asks its own server, or else the leader.
The nearest server would often be quicker, but appends would then depend on one more node: a paused follower had held them up for 786 ms.

Dropping the barrier altogether would be wrong. A status is the append's answer, and a server that lags would call a save under a new token fenced, which ends a healthy lease. So a server that finds anything to refuse takes the barrier, and judges again.

## Figures

In the same trial, one run, the median wait of the Go client was 34 ms before the erasure and 34 ms after it. The way without a mark has tests, and was not timed.
