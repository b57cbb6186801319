# An inbox's reader skipped the events below a cursor that was not its own

## Found by

An independent test of the inboxes.

## How it showed

A pool that had read 100 events of one inbox was deployed to read another. The new inbox's first 100 events never reached a shard,
and nothing was reported.

## Cause

The cursor was a bare number, and the reader waited for the next one, whatever the partition had.

## Fix

The cursor now has a checksum of the inbox's name, and one past the partition's end is saved with a `!`. Only a seek ends either
refusal. Comparing the cursor with the end alone would only have delayed the skip. [The design](../inbox-cursors.md) has the
options and the costs, of which the main one is that workers of 0.5.0 refuse the new cursors.

## Test

The conformance rules `TheCursorOfAnotherInboxIsRefused` and `ACursorPastTheEndOfAnInboxIsRefusedUntilASeek`.
