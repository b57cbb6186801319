# A first snapshot by the manual's steps held no age limit back

## Found by

An independent test of inboxes, states and retention.

## How it showed

A Python worker took a snapshot before the first event, and the age limit deleted the 1,000 events that followed.

## Cause

The manual had the worker copy the block's cursor, which was still empty. So the snapshot named no inbox.

## Fix

All four clients store the cursor 0 with the inbox's checksum before they read. The manual also says how to work that out, for a state that is replayed first.

## Cost

A block's first grant makes one more save.

## Test

`AReaderNamesItsInboxBeforeTheFirstEvent` in `clients/conformance`.
