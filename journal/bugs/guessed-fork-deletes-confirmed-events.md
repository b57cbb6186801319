# A guessed fork let a lost trim delete confirmed events

## Found by

A reading of the code.

## How it showed

All servers' disks went back past over 128 changes of leader, and confirmed new events before a storage node that knew better returned. After the recovery,
a trim of the lost history was committed again, and deleted the new events that had its numbers.

## Cause

A node keeps 256 sums of the lineage. When none was also the cluster's, it took the halt's guess for the fork, and that can be too late.

## Fix

When the lineages share nothing, the fork is at most the end of the last run that the digests show to be of the cluster's history. That is never too late.

Letting the node keep every sum that it hears was the other option. It would only move the limit to the 4,000 leaders that the state remembers, and make a file that is
written each second up to 32 times as large.

## Cost

Such a fork may be too early. The node then sets aside runs that it could have kept, and copies them from its peers. If no peer has one, the status names it.

## Test

The case "the lineages share no sum" of `TestALostTrimDeletesNothingThatWasAppendedSinceTheFork` in `internal/storage`.
