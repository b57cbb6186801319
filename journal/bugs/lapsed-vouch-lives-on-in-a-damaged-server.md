# A lapsed or corrected vouch lived on in a damaged server

## Found by

An independent test of the fixes for recoveries.

## How it showed

A recovery kept the retention rules, though the only vouch that still held said to drop them.

## Cause

A server with a damaged entry merged every mark that it heard while it asked for a copy, and took them all over when it dropped the entry.

## Fix

It keeps only each server's latest mark, and forgets that after 10 s of silence.

## Cost

None.

## Test

`TestADamagedServerKeepsNoOptionThatWasCorrected` in `internal/authority/consensus`.
