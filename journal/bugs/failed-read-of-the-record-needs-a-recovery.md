# One failed read of the record needed a recovery

## Found by

An independent test of the fixes to the servers.

## How it showed

After a reboot, one read of the record's file `acknowledged` failed. A lone server then said that it had lost writes, even after a
restart, until an operator vouched for it.

## Cause

The server took the failed read for proof of a loss, and saved that verdict in its log. A failed read of the file `members` had
the opposite fault: the server went on without the check, and later wrote over the file.

## Fix

A server that is unsure of its disk does not start if it cannot read either file, and saves no verdict. It stays down for as long
as the reads fail, even where it could have caught up from the others.

## Test

`TestAFailedReadOfTheRecordCostsOnlyOneStart` in internal/authority/consensus.
