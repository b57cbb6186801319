# In Python, a cancelled `append` could vanish while `flush` succeeded

## Found by

An independent test of the clients and connectors.

## How it showed

The manual's pattern is to bound `append` with a timeout, and then call `flush` for the outcome. With the lease
suspended or the window full, the event was never stored and `flush` returned normally. The next append moved the cursor
past it.

## Cause

`append` was `send` and then `flush`. A `send` that is cancelled while it waits for room leaves no trace, and the caller
cannot tell which wait was cancelled.

## Fix

An `append` that must wait for room takes its place in line at once, and waits in a task that outlives its caller.
`flush` waits for those tasks, and raises if one could not be sent. Numbering the events before the wait was the first
idea, but they would have overtaken a `send` that was already waiting.

## Cost

An append that has to wait costs a task. Cancelled appends stay in memory until there is room, as those that were
already numbered always did.

## Test

`test_an_append_that_is_cancelled_while_it_waits_for_room_is_stored`.
