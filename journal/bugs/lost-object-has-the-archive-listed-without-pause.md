# A lost object had the archive listed many times a second

## Found by

An independent test of [the fix for a new node beside a lost object](new-node-misses-the-change-beside-a-lost-object.md), on real processes. No release had it.

## How it showed

An object was lost, and one node was down, or the upgrade was unfinished. The set listed the bucket 9 to 16 times a second, where it had done so less than once.

## Cause

A node asked itself and its peers about the object twice a second, until all had confirmed the loss. Each answer takes a listing.

## Fix

With no change of members under way, the gap between two searches doubles, up to 32 s.

## Cost

After a peer's long absence, a node may take that much longer to pass over the object.

## Test

`TestSearchesForALostObjectAreSpacedOutUnlessAChangeWaits` in `internal/storage/archiver` checks the gaps alone. The listings were counted again on real processes.
