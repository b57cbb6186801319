# A resize after a seek let a rule delete unread events

## Found by

An independent test of the changes to retention, before they were released.

## How it showed

A stopped consumer that keeps its own position had 100 events to read. Its group was moved with `group seek --now`, resized and resized back. A rule that waited for the group then deleted those events.

## Cause

Retention knew a seek only by the form of its cursor, and a resize turns that into ordinary positions.

## Fix

A group keeps its cursors from before its resizes. A position that a resize has made counts as nothing until it lies past the latest seek to the present among those, which only a consumer can bring about. A resize that would forget such a seek is refused, as one is that would forget other cursors which are needed.

To refuse every resize after such a seek would have broken a plain use. To give the new shares the seek's cursor fails when only some shares were moved.

## Cost

If only some shares were moved before a resize, retention waits for every new share until it has passed that seek. No format changes, so the fix holds at version 7 too.

## Test

`TestAResizeDoesNotMakeASeekCountAsASavedPosition` and `TestNoReaderIsPassedUnlessACommandIsForced` in `internal/testing/nodesim`.
