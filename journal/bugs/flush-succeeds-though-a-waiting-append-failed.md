# A flush succeeded though an append that was still waiting failed

## Found by

An independent test of the clients found it in Python. A search for the same mistake found it in Go, and a part of it in TypeScript.

## How it showed

An `append` waited for room or for a renewal, and another task called `flush`. The lease was lost, the append was refused, and
the flush succeeded. In Go, `Flush` did not even wait for that call. In all three clients, a flush also succeeded after an append
that was refused at once because the lease was lost.

## Cause

A flush looked only at the appends that had been given numbers. Python also remembered a refusal, but only if the caller had
been cancelled.

## Fix

A flush waits for the calls that were waiting when it began, and fails if one of them is refused. A refused `append` also fails
every later flush. Some calls do not count, since programs rely on that: an invalid one, a `send` that was withdrawn, and any
call after the program's own release. A waiting `send` that a release refuses does not fail that release.

Python now checks for a missing cursor when the call is made, so that only the lease's end can refuse a call that waits.

## Cost

A flush can take longer, and a release reports a refused append where it used to report the loss or nothing. In Go, a call that has to
wait allocates.

## Test

The conformance rules `AFlushCoversAnAppendThatWaits` and `AFlushTellsOfARefusedAppend`, and in Python
`test_a_flush_covers_the_calls_that_wait_for_room` and `test_a_release_reports_a_waiting_append_that_it_refuses`.
