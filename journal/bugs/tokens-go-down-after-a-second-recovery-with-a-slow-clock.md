# Tokens went down after a second recovery with a slow clock

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

After a recovery, the disks and the records went back, and the clocks were a minute behind. The next recovery gave lower tokens than the
first.

## Cause

Only the records remembered the earlier floor, though the witnesses had survived.

## Fix

Each server keeps a copy of that file beside its witness, and a vouch goes by both. The copy never halts the cluster, since it may be left
from an earlier one with the same id. If the witnesses are gone too, and no other node has seen the floor, only `--above` can supply it.

## Test

`TestTheWitnessesKeepTokensRisingIfTheRecordsAndTheClocksGoBack` in `internal/testing/nodesim`.
