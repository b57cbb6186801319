# A paused `run`'s command outlived the lease if the boot clock stepped back

## Found by

An independent test of `run`, with a false clock.

## How it showed

The command ran on for as long as the step had been, past the end of its lease.

## Cause

The guard keeps a deadline on the boot clock, and heeded a backward step only once it had begun to stop the command. Until then it relied on `run` to notice.

## Fix

A backward step moves the guard's deadline to the present, as it does that of a lease.

## Cost

Such a step now always kills the command. Before, a renewal could come just in time to spare it.

## Test

`TestAPausedRunsCommandStopsIfTheClockGoesBack` in `cmd/driftproof`.
