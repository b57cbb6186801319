# A vouch dropped all commits behind a damaged entry, and did not say so

## Found by

An independent test of vouches, on real processes.

## How it showed

Two servers had old disks, and one entry of the third's log was damaged. A vouch for the two kept 130 of 1,001 events, and said only that they now trusted their disks.

## Cause

A vouch did without the rest of any log that it could not copy past a damaged entry. That was meant for an entry that may never have been committed,
for which the status names the loss beforehand.

## Fix

A vouch now waits if the source knows that the damaged entry is committed. The command and the status name the entries, and say how to give them up:
stop that server, restart the one that waits, and vouch again. The later entries cannot be kept, since they cannot be applied without the damaged one.
A new vouch also forgets earlier reports of damage, which may have been repaired.

## Cost

To accept such a loss takes two more steps.

## Test

`TestVouchDoesNotDropCommitsBehindADamagedEntry` in `internal/authority/consensus`.
