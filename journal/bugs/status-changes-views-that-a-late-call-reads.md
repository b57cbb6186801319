# A status changed the sets' views while a call that it had given up on still read them

## Found by

The race detector, in the tests of `server`.

## How it showed

Only as a report of the detector.

## Cause

For a fresh status, the leader asks each storage node in a goroutine of its own, and stops waiting after a while. It then set a field in the views of the sets, which a
goroutine that had not yet ended still read to decide whether to ask again. Nobody used that goroutine's answer, so no status was wrong.

## Fix

The leader changes a copy.

## Cost

One small allocation for each status.

## Test

The stage `race` of CI runs whole nodes. It meets this race only if a node answers late, as it did once in a run of all of `server` on a starved machine.
