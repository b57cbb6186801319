# In Python, `close` never returned while a handler waited in `acquire`

## Found by

An independent test of the clients and connectors.

## How it showed

A pool's handler waited for a named lease that another process held, and `close` waited for the handler.

## Cause

`close` refused the waiting acquires only after the handlers had returned.

## Fix

It refuses them first.

## Cost

None.

## Test

`test_closing_ends_an_acquire_in_which_a_handler_waits`.
