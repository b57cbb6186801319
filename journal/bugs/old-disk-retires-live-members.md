# An old disk retired the ids of live members

## Found by

An independent test of the fix for [reused ids](reused-id-is-not-heard.md), on real processes.

## How it showed

Under b4c77bc, servers 2 and 3 were removed and added again. After the upgrade, server 1 started without its witness on a disk from between
the two changes. As soon as server 2 reached it, it led alone and gave confirmed numbers to other events.

## Cause

Server 2's roster said that leaders now refuse retired ids. Server 1 then retired every id that had left in its own log, though that
log ended before they came back.

## Fix

A server retires ids only once its log has reached the membership at which the first such leader began. A recovery also hears a retired
server that campaigns with a fresher log, which narrows the case that remains: an id that a leader of b4c77bc adds again during an upgrade.

## Cost

None.

## Test

`TestOldDiskRetiresNobodyFromItsOwnLog` and `TestRecoveryHearsARetiredServerThatHasAFresherLog` in `internal/authority/consensus`.
`models/retired.pml` finds the loss with `ANY_LOG`.
