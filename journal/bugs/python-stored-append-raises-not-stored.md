# In Python, an append that was stored raised `NotStoredError`

## Found by

An independent test of the clients. No release had this bug.

## How it showed

40 tasks each awaited their own appends on one lease, which was revoked. In 7 of 8 rounds, the last append that was stored raised
`NotStoredError`, so a caller that sent it again would have stored it twice.

## Cause

Since [an earlier fix](python-cancelled-append-vanishes-and-flush-succeeds.md), an append that has to wait is added by a task. Its caller woke later, and then waited for the outcome of
everything that had been added by that time.

## Fix

An append notes its place when it is added, and so does a flush when its turn comes. Each waits for the outcome up to that place. An
append that was never sent is also no longer called unknown just because an earlier one is.

## Cost

None.

## Test

`test_a_call_that_has_waited_gets_its_own_outcome`.
