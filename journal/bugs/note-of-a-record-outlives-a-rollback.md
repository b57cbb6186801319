# The note of a record outlives a step back to 0.7

## Found by

An independent test of the unreleased rules for old disks.

## How it showed

Servers ran 0.8.0, then 0.7.0 with `no_record`, and then started 0.8.0 together. They waited, and the status said that writes were lost.

## Cause

By reading, 0.7.0 leaves the file `recorded` beside the witness.

## Fix

The note names the run that kept the record, and counts only beside a witness of that run. Any start of an earlier release begins another.

## Cost

Each run writes eight bytes to memory.

## Test

`TestOnlyTheWitnessesOwnRunCanHaveGivenUpARecord` in `internal/authority/consensus`.
