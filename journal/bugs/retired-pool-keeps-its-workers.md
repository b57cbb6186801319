# A retired pool kept its workers

## Found by

A reading of the code, and then an independent test on real processes.

## How it showed

A worker that had joined before `pool retire` waited for ever, so `pool delete` was refused.

## Cause

Only a new join looked at the pool's state.

## Fix

Retiring ends each membership with the refusal that a new worker gets. Workers therefore have to join again after `pool resume`. It needs cluster version 6.

## Test

`TestARetiredPoolTurnsItsWorkersAway` in `internal/authority/state`.
