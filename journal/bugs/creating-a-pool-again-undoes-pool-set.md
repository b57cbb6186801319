# Creating a pool again undid `pool set`

## Found by

An independent test of the manual, on real processes.

## How it showed

A deploy script that repeated `pool create` or `group create` reset the cap, the delay and `--by-count` in silence.

## Cause

Both commands sent the flags that were not given as zeros.

## Fix

They keep an existing pool's value for each such flag.

## Test

`TestCreatingAPoolAgainKeepsItsSettings` in `cmd/driftproof`.
