# `publish` counted lost lines if the recovery had lost its key too

## Found by

An independent test of [the fix before](publish-counts-lines-that-a-recovery-lost.md).

## How it showed

It printed "Lines published: 3" and succeeded, though the inbox was empty.

## Cause

The report took a refusal of its last check for an outage.

## Fix

After a refusal it fails, and says how to make sure.

## Cost

A `publish` whose key is revoked after its last line now fails.

## Test

`TestAPublishThatMayNotCheckItsLinesFails` in `internal/testing/operations`.
