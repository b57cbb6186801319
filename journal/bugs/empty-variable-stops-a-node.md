# An empty variable kept a node from starting

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

An empty `DRIFTPROOF_ID` or `DRIFTPROOF_LOG_LEVEL` gave exit code 2, while an empty `DRIFTPROOF_DIR` counted as unset.

## Cause

The parser of the command line takes an empty variable for a value.

## Fix

The program unsets its flags' empty variables before it parses.

## Cost

A command that `run` starts does not inherit those empty variables.

## Test

`TestAnEmptyVariableCountsAsUnset` in `internal/cli`.
