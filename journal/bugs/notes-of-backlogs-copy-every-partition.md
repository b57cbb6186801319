# The notes that date a backlog copied every partition

## Found by

An independent test of keys and limits.

## How it showed

With 127 inboxes of 4,096 partitions, and one event a second to each, a server grew from 100 to 390 MiB in 40 s.

## Cause

[Each note](../backlog.md#the-age) had both ends of all of an inbox's partitions, even if only one had grown.

## Fix

A note has only the upper ends, in pieces of 32, and shares with the note before it each piece that has not changed. In the same run the servers then had 110 to 139 MiB.

## Cost

None was seen. An inbox whose partitions are all busy still takes about 8 bytes for each partition and note, and a day has up to 200 notes.

## Test

`TestNotesOfAQuietInboxTakeLittleMemory` in `internal/authority/query`.
