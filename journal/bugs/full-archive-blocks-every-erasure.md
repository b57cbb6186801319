# A full archive blocked every erasure

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

With the share full, `erase` waited for good, though the stream had never been archived. No release had this bug.

## Cause

An erasure always wrote a probe to prove that the archive was shared.

## Fix

If the probe cannot be written, it is enough that the node lists every committed run with events, and that a majority finds the latest. A set that has archived nothing has no such proof, and still waits.

## Cost

None.

## Test

`TestAFullArchiveDoesNotHoldUpAnErasure` in `internal/storage`.
