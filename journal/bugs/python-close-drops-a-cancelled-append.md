# In Python, closing the client dropped a cancelled append

## Found by

An independent test of the fix.

## How it showed

An append was cancelled while it waited for room, and `close` then returned with no error and without storing it.

## Cause

[The first fix](python-cancelled-append-vanishes-and-flush-succeeds.md) left such an append waiting, and a release
refuses all that waits. Only the lease's own `flush` told of that.

## Fix

A release first sends the appends that wait, without waiting for room.

## Cost

The window can be overfilled by those appends.

## Test

`test_an_append_that_is_cancelled_while_it_waits_for_room_is_stored`.
