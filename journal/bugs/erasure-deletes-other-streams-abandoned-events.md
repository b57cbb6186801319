# An erasure of one stream deleted the last copy of another's events

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

After a vouch, the storage nodes moved later runs to `abandoned`. An erasure for an unrelated stream deleted all three copies.

## Cause

An erasure removed each abandoned run that began before its index, unread. It left those that began later, though a lost history's indexes say nothing about what it holds.

## Fix

An erasure deletes no run of a lost history. It waits while a node has one, and both `erase` and the status name the node and the folder. A run that was only found wrong gets the ending `.wrong`, and is still deleted.

Writing the runs again without the erased events would be wrong both ways. The lost history gave out stream ids and numbers of its own, and a writer may have stored the same payloads again under others.

The first version also waited for an erasure that the old log merely showed again. Now a run holds nothing up if its digests show that its history had that erasure too.

## Cost

After a vouch, the next erasure waits for an operator. So it does for any run that an earlier release has set aside.

## Test

`TestAnErasureWaitsWhileALostHistoryMayHoldLastCopies`, `TestAnErasureFromBeforeTheHistoriesPartedLeavesTheLostOneAlone` and `TestAnErasureDeletesARunThatWasFoundWrong` in `internal/storage`.
