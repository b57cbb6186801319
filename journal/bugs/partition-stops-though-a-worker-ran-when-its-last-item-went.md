# A partition stopped although a worker had run when its last item went

## Found by

An independent test of the connectors.

## How it showed

JetStream dropped the last stored message while an older one stayed. After a clean restart, the partition needed a seek.

## Cause

`Check` saw a drop only when the source's first number reached the cursor.

## Fix

This fix and its tests were undone, since it [skipped items](starred-cursor-skips-items-that-the-source-still-has.md).

`SourceInfo.NewestDropped` reports this case, and the NATS worker asks for the last message if its stream has gaps. The cursor
gains a `*`. It cannot be `~`, which says that all older items are gone too, so that their return is refused. Clients of 0.5.0
refuse a cursor with `*`. The Kafka worker does not report it, so a compacted topic can still stop in this way.

## Test

`TestAWorkerNotesThatTheLastScanWentBeforeOlderOnes` in `examples/nats`, and a story in
`clients/conformance/testdata/sources.json`, which all four clients follow.
