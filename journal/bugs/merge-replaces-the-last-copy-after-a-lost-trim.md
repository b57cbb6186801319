# After a vouch has lost a trim, a merge deletes the last copy of its events

## Found by

An independent test of the fixes for lost trims.

## How it showed

Two nodes of a set carried out a trim while the third was away, and a vouch lost that trim. The third still served all
200 events. Twenty windows later it had copied a peer's merged run, and they were on no disk. Nothing was logged.
b4c77bc does the same.

## Cause

By reading: a node takes a peer's merged run in place of its own parts, and does not compare what each has trimmed.

## Fix

None: the bug is open, and no fix was tried. A node could refuse an offer that has trimmed more than the log says, and
merge its own parts. All events that it concerns are ones whose trim had been confirmed, as in [the bug with the same
trigger](read-says-trimmed-for-events-that-a-node-holds.md).

## Cost

None.

## Test

None of its own. The trial `read-says-trimmed-for-events-that-a-node-holds` has the same trigger, and stops before the
merge.
