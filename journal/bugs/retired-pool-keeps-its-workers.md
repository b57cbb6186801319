# A retired pool kept its workers

## Found by

A reading of the code, and then an independent test on real processes.

## How it showed

A worker that had joined before `pool retire` waited for ever, so `pool delete` was refused.

## Cause

Only a new join looked at the pool's state.

## Fix

There is none yet. One attempt ended each membership, and gave its session the refusal that a new worker gets. That passed in the state machine, but a real worker still waited. The Go and Python clients take a refusal that names no shard for the answer to their oldest command. So it was dropped, or could have failed an unrelated command, and the attempt was undone. A fix needs a new kind of change that all four clients understand.

## Test

The expected failure `TestKnownBugARetiredPoolKeepsItsWorkers` in `internal/authority/state`.
