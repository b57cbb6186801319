# A founder that had only copied entries seemed to have lost its record

## Found by

The simulation of nodes, once in seed 56.

## How it showed

One of three servers had lost writes, and another had every commit. Yet the cluster elected no leader, and said that writes were lost on two servers. It needed a vouch, though nothing was lost.

## Cause

The third server had died right after the founding, before its first write as a sure server, which is what began the record. It later copied the freshest log while it was unsure, and lost power before it was sure.
A log that has gone past the founding, with neither a witness nor a record, looks like a copy on a new machine, and so counts as one that has lost writes.

## Fix

**It is open.** We had such a server write an empty record before it took its first entry, which is kept as [a patch](../patches/begin-a-founders-record.diff), and took that out again.
An independent test showed that it lost data. A server on an image of its founding, whose real record was only missing, began an empty one too, and wrote that over the real one when it was mounted or copied back. A confirmed number was then used again, in 4 runs of 4.

Creating the file only if it is absent would not be enough, since a copy with `cp -n` would leave the empty one in place. The stall only asks for a vouch, so it is the lesser fault.

## Test

`TestKnownBugAFounderThatHasOnlyCopiedEntriesSeemsToHaveLostItsRecord` in `internal/authority/consensus`. Seed 56 of the simulation's fixed set can still meet the case, though it has done so only once.
