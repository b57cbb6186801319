# A stopped set that was being removed held up its host's replacement

## Found by

An independent test that followed up a suspicion from reading the code, on real processes.

## How it showed

The nodes of set 1 were down while it was being removed into set 2. A replacement in set 2 then never ended, and one more failure stopped its appends.

## Cause

A host waited for every guest that was changing, even one that had never had the leaving node as a member.

## Fix

A set waits only for those that have one of its leaving nodes as a member, and `set replace` does not wait for a guest that is still arriving.

## Cost

None.

## Test

`TestASetThatCannotArriveDoesNotHoldUpItsHostsReplacement`.
