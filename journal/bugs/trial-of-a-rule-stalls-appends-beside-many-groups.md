# Trying a retention rule stalled appends beside many groups

## Found by

A run at the stated limits, with a healthy worker beside it.

## How it showed

With 170 groups that read everything and 4,096 streams with events, `retention set` took 1.7 s, and another key's append waited 0.5 to 1.2 s. A build that timed the state's lock showed steps of 280 to 460 ms.

## Cause

A step of the trial was 1,024 streams, however many readers each had. For each stream and group it also found the stream's rule anew, and searched the list of all groups. So a step grew with the square of the groups.

## Fix

The rule is found once for each stream, and a group is looked up by its name. A step also ends once it has held streams against 16,384 readers in all.

## Cost

None was seen. The command now takes 0.24 s, and the longest append beside it 15 ms.

## Test

`TestTheTrialOfARuleLetsAppendsPassMoreOftenIfStreamsHaveManyReaders` in `internal/authority/replica`.
