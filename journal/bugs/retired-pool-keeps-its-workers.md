# A retired pool kept its workers

## Found by

A reading of the code, and then an independent test on real processes.

## How it showed

A worker that had joined before `pool retire` waited for ever, so `pool delete` was refused.

## Cause

Only a new join looked at the pool's state.

## Fix

From version 6, each member gets a change of a new kind. All four clients then hand their shards on, and return the error that a new worker gets. The service does not end
the membership itself, since a client of 0.5.0 would not notice, and would be dealt nothing after `pool resume`.

An earlier attempt sent an ordinary refusal. Clients take one that names no shard for the answer to their oldest command, so it was dropped.

## Cost

A new kind of change, in the protocol and in snapshots of version 6. A retirement looks at every session once. Workers of 0.5.0 still wait.

## Test

`TestARetiredPoolTellsItsWorkers` in internal/authority/state, and `ARetiredPoolTurnsItsWorkersAway` in clients/conformance.
