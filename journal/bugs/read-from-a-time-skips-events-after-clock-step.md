# A read or a group that started from a time skipped events after a clock step

## Found by

A reading of the code. An independent check of clients' records against the promises, on real processes, then showed it.

## How it showed

After five appends the leader's wall clock stepped back a minute. A read and a group that started from a time before
them all left out those five.

## Cause

Both searches bisected on time labels, which need not rise.

## Fix

From version 4 on, the state splits the log into stretches in which no label lies more than a second below an earlier
one (`state/labels.go`). It keeps each stretch's highest label, and the most by which a label fell. A search leaves out
the stretches whose labels are all too early. In the next one it bisects for an event so early that none before it can
be late enough, and reads on from there. Past 256 stretches the oldest are joined, which makes a search there slower but
not wrong.

Nothing is known of the labels from before version 4, and no index of a run has them. Any one of those events could be
the first that is late enough, so the search reads them in order. A server remembers how far it has come, and a request
that is sent again goes on from there.

We rejected never letting a label go below the one before. It does nothing for stored events, and one step forward by a
year would spoil every label for a year.

## Cost

The snapshot of version 4 has the stretches. Apply compares one more number for each entry. A search from a time reads
all kept events from before version 4 up to that time: those of one stream for a read, and those of the whole cluster
for a group, on each server that is asked. That timed out on a large history, so the leader now
[surveys those labels once](read-since-scans-all-events-from-before-the-upgrade.md).

## Test

`TestAStartFromATimeSkipsNothingWhateverTheClockDid` in `authority/replica`.
