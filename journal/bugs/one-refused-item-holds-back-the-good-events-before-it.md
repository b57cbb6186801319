# One refused item held back the good events before it

## Found by

An independent test that followed the manual.

## How it showed

Event 11 of 20 made an item of over 1 MiB. The block stopped with its cursor at 0, and the error named no event. A seek past event
11 then lost the ten before it.

## Cause

Go's reader gathered a page's items unchecked, and the whole batch was refused.

## Fix

It checks each event's items, stores the earlier ones and stops just before that event. In all four clients the error names the
event. Go's items are thus checked twice.

## Test

The conformance rule `AnInboxReaderStopsJustBeforeARefusedItem`, for all four clients.
