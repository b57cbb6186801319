# A founder that had only copied entries seemed to have lost its record

## Found by

The simulation of nodes, once in seed 56.

## How it showed

One of three servers had lost writes, and another had every commit. Yet the cluster elected no leader, and said that writes were lost on two servers. It needed a vouch, though nothing was lost.

## Cause

The third server had died right after the founding, before its first write as a sure server, which is what began the record. It later copied the freshest log while it was unsure, and lost power before it was sure.
A log that has gone past the founding, with neither a witness nor a record, looks like a copy on a new machine, and so counts as one that has lost writes.

## Fix

The missing rule is that **a log leaves its founding only once the server has a record.** Before such a server takes its first entry or snapshot, it writes the empty record that a halt leaves, which proves nothing about any disk.
The next start then judges it as this one did. A server that is already known to have lost writes or its record begins none in that way. Earlier releases read that record too.

## Cost

One sync, once in the life of a founder that misses the first election.

## Test

`TestAFounderThatHasOnlyCopiedEntriesHasLostNoRecord` in `internal/authority/consensus`.
