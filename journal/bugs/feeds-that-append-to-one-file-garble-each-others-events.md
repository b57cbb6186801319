# Feeds that appended to one file garbled each other's events

## Found by

An independent test of the manual, on real processes.

## How it showed

Four shares appended to one file and exited with 0. About 50 of 320,000 events had no whole line in it, and the positions were past them.

## Cause

The output was flushed in the middle of a line. A feed that started could also take another's unfinished line for its own, and cut it off.

## Fix

A feed that keeps a position locks its output file, and a second one is refused. It is a record lock, since `flock` would not exclude a process that inherited the same descriptor. All commands also write whole lines, which protects feeds without a position.

## Test

`TestTwoFeedsCannotShareAnOutputFile` in `cmd/driftproof`.
