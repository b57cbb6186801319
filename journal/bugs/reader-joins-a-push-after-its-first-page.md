# A Go reader joined a push after its first page, and skipped events

## Found by

An independent reading of the code, and then a test on real processes through a relay that made the refusals. It was never released.

## How it showed

`driftproof read` printed events 106 to 600 of a stream of 600, and exited with 0.

## Cause

A door whose connection is behind refuses a push's first page, and then ends the push, so one copy of the request gets two refusals. If the second arrived after the client had asked again,
it passed for the answer to the new copy. The client then dropped the new push's first page as left over, and asked a third time. The door took that for a repeat, and went on pushing.
The client took page 2 for an ordinary reply.

## Fix

A call that gets a pushed page out of turn, before it has had any, is withdrawn and sent again under a new id. No page of the old push can then reach it.

## Cost

None unless that happens.

## Test

`TestAPushIsNotJoinedAfterItsFirstPage` in `internal/client/holder`.
