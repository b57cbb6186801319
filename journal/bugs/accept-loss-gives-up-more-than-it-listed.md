# `set accept-loss` did not say what it would delete

## Found by

An independent test of the repairs, and a reading of the code.

## How it showed

The dry run listed streams that would get a gap just like those that would lose all their earlier events. The real run surveyed afresh, and gave up whatever it found then.

## Cause

The answer had one number for each stream, and nothing tied the two runs together.

## Fix

The answer says before which number each stream is trimmed, and lists the trimmed streams first. The leader remembers its last dry run, and refuses to give up more for any stream. It remembers that in memory only, which led to [another bug](accept-loss-gives-up-a-stream-that-no-dry-run-listed.md).

## Cost

Three new fields in the answer. A call of `AcceptLoss` that is refused for this needs a call of `FindLoss` before the next.

## Test

`TestNoMoreIsGivenUpThanWasListed` in `internal/server`.
