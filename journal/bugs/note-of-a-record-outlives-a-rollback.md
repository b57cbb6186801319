# The note of a record outlives a step back to 0.7

## Found by

An independent test of the unreleased rules for old disks.

## How it showed

Servers ran 0.8.0, then 0.7.0 with `no_record`, and then started 0.8.0 together. They waited, and the status said that writes were lost.

## Cause

By reading, 0.7.0 leaves the file `recorded` beside the witness.

## Fix

**It is open, and no fix has been tried.** The note could name the witness that it was written with.

## Cost

None yet.

## Test

The expected failure `note-of-a-record-outlives-a-rollback` in `knownbugs`.
