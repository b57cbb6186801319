# In Python, an append that was cancelled just after a release vanished

## Found by

An independent test of [the fix of flushes](flush-succeeds-though-a-waiting-append-failed.md). No release had this bug.

## How it showed

Another task had begun to release a lease that had no room. An `append` began, and was cancelled at once. `flush` then succeeded.

## Cause

A flush does not report a call after the release, since its caller hears of the refusal. But such a call waited for its turn first.

## Fix

It is refused before it waits for anything.

## Cost

None.

## Test

`test_an_append_after_a_release_is_refused_before_it_can_be_cancelled`.
