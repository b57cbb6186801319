# `archive forget` gave up a damaged object whose commit was lost

## Found by

It was left over from [the fix for sound objects](archive-forget-misses-an-object-that-the-log-has-lost.md). Reading that code showed a second case.

## How it showed

It was shown only in a test of the package. An address could be forgotten while it gave an object with one bad byte, whose other events had no other copy, if the log had lost its commit.
So could one with a committed object whose index was damaged, though the nodes have a copy of that index.

## Cause

A damaged object counted only if it overlapped a committed one that had not moved, and only if it opened. The first took the absence of a commit for proof that the object had been replaced, and the second took damage for an outage.

## Fix

A damaged object now stops counting only when committed objects cover its part of the log, and are at the new place. Otherwise the refusal says to copy it there, which works from a read-only address too.
A damaged index counts as an answer.

## Cost

The operator may have to copy a damaged upload that nothing needs.

## Test

`TestADamagedObjectHoldsItsPlaceOnlyUntilItIsRewritten` and `TestAnObjectWithADamagedIndexHoldsItsPlace` in `internal/storage`. The Spin model of the archive has no damage, and needs no change.
