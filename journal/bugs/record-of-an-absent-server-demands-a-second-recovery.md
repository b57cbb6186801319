# The record of an absent server demanded a second recovery

## Found by

An independent test of the fix that put [a copy of the witness in the record](../witness-in-the-record.md).

## How it showed

A recovery lost commits while one server was down. That server returned on an old or empty folder just as the others rebooted. All three were up, and
waited for a vouch, because of an entry that the first recovery had given up.

## Cause

The record named a commit but not its epoch, so the new epoch's log was held to it. The witness had the same fault in 0.5.0, if the absent server's
machine had not rebooted.

## Fix

The witness and its copy have a fourth line, with the epoch. A server that enters a later recovery's epoch forgets the commit and the acknowledgement
that they name. The line's checksum covers the first two, so it counts for nothing once 0.5.0 has rewritten those. An epoch that is unknown, or that is
not an ancestor of the present one, excuses nothing.

Comparing the commit's term with the recovery's would have needed no new line. But a lost history can have any term.

## Cost

Each write of the log is followed by a second small write to the witness, which is in memory. Release 0.5.0 ignores the new line.

## Test

`TestWhatAnAbsentServerRemembersDemandsNoSecondRecovery` in `internal/authority/consensus`. `TestARecordFromAfterARecoveryStillShowsALoss` checks that no
more is excused than that.
