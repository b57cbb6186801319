# A second read of an inbox under one grant stored events twice

## Found by

An independent test of the four clients.

## How it showed

A handler called `ReadInbox` again after its function had failed, and 100 events became 160.

## Cause

The Go, Python and TypeScript readers started from the cursor that came with the grant.

## Fix

Each lease remembers the cursor of the latest batch that it has taken, and a reader starts there. `Cursor` keeps its meaning. A
second reader that would run beside the first is refused. In Go, `Append` and `Send` copy the cursor once more.

## Test

The conformance rule `ASecondInboxReadGoesOnWhereTheFirstStopped`, for all four clients.
