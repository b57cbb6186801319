# In Python, a cancelled append could still vanish beside a release, or if it was invalid

## Found by

An independent test of [the earlier fix](python-append-cancelled-before-it-runs-vanishes.md).

## How it showed

A program made a task of an append, cancelled it and released the lease, with no await in between. The release
succeeded, and the event was not stored. The same went for an invalid append under `wait_for` with no time left.

## Cause

Cancelling a task only schedules its last step, so the release's flush had finished looking before the append began. And
a refusal of such an append was dropped, unless the lease had ended.

## Fix

If some append's task had not run when a flush began, the flush ends with one turn of the event loop, and flushes again
if such a task was cancelled. The lease keeps the first refusal that no caller heard, and every later flush raises it.

A first attempt took that turn at the start of the flush. Then it waited for appends that were made after it, which an
earlier test caught.

## Cost

One more turn of the event loop for such a flush.

## Test

`test_a_flush_covers_an_append_that_was_cancelled_just_before` and
`test_a_flush_reports_an_invalid_append_whose_caller_never_heard`.
