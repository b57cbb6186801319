# An aborted TypeScript call said that the client was closed

## Found by

A test that failed once in CI.

## How it showed

A following read was aborted, and the client was closed right after. The read rejected with "the client is closed", and not with the signal's reason.

## Cause

Only the waits listened to the signal. A reader that has caught up pauses for 3 ms between polls, and if the close ended within that pause, the next poll met the closed client before it looked at its signal.
`acquire` had the same order of checks.

## Fix

Every call that takes a signal goes through one of two loops. Each now looks at the signal before it reports any failure. Python needed no change, since asyncio delivers a cancellation at a task's next step.

## Test

`clients/typescript/test/abort.test.ts`, and `test_a_cancellation_wins_over_a_close_that_follows_it` for Python.
