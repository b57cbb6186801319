# Calling Check after a reconnect, as the manual allowed, skipped items

## Found by

An independent test of the connectors.

## How it showed

JetStream lost its last two messages and took four new ones. A worker reconnected, called `Check` and read on, and so skipped the
first two.

## Cause

Only the last stored item can show a lost tail, and `Check` was not given that item. Release 0.6.0 changed only the manual, so a program that
followed the earlier advice still skipped items.

## Fix

In all four clients, `Check` takes a function that reads an item again, and compares the last stored one. If the source lacks that item but has older
ones, or the function fails, no item may follow until a check finds it, or sees all the older ones go too.

| Option | Against it |
| --- | --- |
| `Check` moves `Next` back to the last item | It cannot tell a reconnect from the regular check of a quiet source. A reader that resumes by itself never asks for `Next` |
| The caller passes the item's identity | A `Send` may come between its read and the check. The function runs in the check's turn |
| An optional field of `SourceInfo` | An old program would compile, and fail in its first quiet time |
| A missing item stops the partition at once | Retention can drop it between the two questions. The next check then sees that all have gone |

The two examples notice every broken connection, so a missing item was deleted and not lost. They fall back on the identity that they sent. Without that, a purged subject would
stop a running NATS worker, and a slow link a Kafka worker.

## Cost

Each check of a quiet source reads one item. Every program that calls `Check` must be changed.

## Test

Two stories in `clients/conformance/testdata/sources.json`, which all four clients follow. Without the comparison, the shard got `abcdyz`.
