# A read from the end skipped events after a recovery

## Found by

An independent test of [the fix before](read-from-the-end-needs-the-last-event.md). It was never released.

## How it showed

The servers failed within 3 s of the start of `read --last 0 --follow`. After the recovery it printed two of five new events, and no error.

## Cause

A page from past the end gives back the request's own mark, so the reader waited with one that every history keeps.

## Fix

The reader asks again from the end, with no wait, until its place is not past the end. That page has a real mark.

## Cost

One more round trip at the start of such a read.

## Test

`TestAFollowFromNowAsksForNoEarlierEvent` in the root package now refuses a wait with any other mark.
