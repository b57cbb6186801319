# Two histories got the same term after repeated vouches

## Found by

An independent test of the fixes of recovery.

## How it showed

There were three rounds of vouches within 17 minutes, the last from disks that were copied after the first. A server
that had been away then rejoined with the history that was given up, and one number was confirmed twice.

## Cause

[A vouch's term](given-up-history-overwrites-the-new-one.md) was the higher of the clock's milliseconds and the last
term plus 2^20. One leap was thus worth 17 minutes of the clock, and two leaps from one disk gave the same term.

## Fix

The clock is now read in microseconds, so it passes a leap within two seconds. The leap itself also varies with the
time, for a clock that is behind.

## Cost

Terms have 16 digits after a vouch, which is still below 2^53. With a clock that is behind, the history that was given
up may still have the higher term.

## Test

`TestTwoVouchesFromOneDiskGiveDifferentTerms`.
The expected failure `leads/history-given-up-comes-back-after-a-vouch-with-a-late-clock` shows what is left.

## Later

[Epochs](../epochs.md) replaced the leaps of terms and tokens, and end every session at a vouch. Their tests are in
`internal/testing/operations/recovery_test.go` and `internal/authority/consensus/history_test.go`.
