# Tokens go down after a restore that has no record of an earlier, higher floor

## Found by

A reading of the journal and the code. An independent test then showed it on real processes.

## How it showed

A backup was restored with an `--above` that was far ahead of the clock. A copy of it was then restored on another
machine, and that cluster granted lower tokens.

## Cause

The floor is the time, unless a record shows a higher one. The second machine had no record.

## Fix

There is none. The second restore has the same file, the same clock and no record, whether or not the first took place,
so it must act alike in both cases. [The token floor](../token-floor.md#why-the-last-case-stays) has the argument.

The tester proposed to demand `--above`, or a flag that says that there was no earlier restore, wherever there is no
record. That stops every first restore in an emergency, and whoever does not know of the other restore would give the
flag.

## Cost

None.

## Test

The expected failure `leads/tokens-go-down-after-a-restore-elsewhere`.
