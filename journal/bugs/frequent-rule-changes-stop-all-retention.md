# Rules that changed more often than a sweep takes stopped retention

## Found by

An independent reading of the code. It was then shown in a unit test, and not on real processes.

## How it showed

A sweep took 20 s, and a rule for other streams changed each second. Nothing was trimmed.

## Cause

Each change cancelled all sweeps, and the state machine refuses trims that were worked out under other rules.

## Fix

The sweeps of one earlier version of the rules run to their ends, beside those of the newest. A sweep goes only by the rules that it
began with. Before a commit, it leaves out the streams whose limits differ now, and names the current version of the rules. So the
state machine's check is unchanged, and a lifted rule still deletes nothing more. After a recovery, an earlier sweep commits nothing.

Having the new sweeps wait for the old ones would have let a slow archive delay every new rule.

## Cost

After a change, up to twice as many sweeps run for a while.

## Test

`TestASweepOutlastsChangesOfOtherStreamsRules`.
