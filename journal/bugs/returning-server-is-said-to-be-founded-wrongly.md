# A server that returned after a recovery was said to be founded wrongly

## Found by

An independent test of epochs and recoveries.

## How it showed

The lost part of the log had created a key. When its server returned, the others reported that it was founded with another admin key.

## Cause

Founders are compared at an equal index and term, which across a recovery can stand for two entries.

## Fix

Servers that a recovery separates are not compared, so the returning one hears that its history was left. This costs nothing.

## Test

`TestAKeyThatARecoveryLostIsNoOtherFounding` in `internal/authority/consensus`.
