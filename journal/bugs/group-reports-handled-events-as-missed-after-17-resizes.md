# A group reported handled events as missed after 17 resizes

## Found by

It was left over from [an earlier fix](large-group-forgets-its-cursors-at-a-second-resize.md).

## How it showed

One of two shares handled four events. The group was resized 20 times, to 64 shares and more, and the events were trimmed. It then stopped, and said that it had missed them.

## Cause

A resize dropped the oldest cursors, whether or not the group had come past them.

## Fix

The leader can read positions, though apply cannot. It refuses a resize that would drop a cursor which is ahead of the slowest share, unless a seek of the whole group has made it irrelevant.
It logs the command with no positions, which apply has always refused, so no rule of apply changes. The code is `INVALID`, since `group resize` takes `REFUSED` for shares that are still held, and would keep the group paused.

Keeping all cursors would let the state grow without bound.

## Cost

A group that never catches up can be resized only 16 times, or more if it is small.

## Test

`TestNoResizeForgetsWhatAShareHasHandled` in `internal/testing/client`.
