# A read of one subject from a time failed beside a trim

## Found by

An independent test of the clients and the operator's tools.

## How it showed

In Python, 12 of 432 such reads failed as trimmed while the stream was being trimmed, though each fitted one page. TypeScript had the same fault. No release had it.

## Cause

[An earlier fix](subject-read-from-a-time-drops-events-after-a-clock-step.md) had these two clients find the first event, drop that page, and read again from its number. A trim could come between the two requests.

## Fix

They keep the page in which they found the start, and leave out its other subjects, as Go and Java do.

## Cost

None.

## Test

`ASubjectsReadFromATimeOutlastsATrim` in clients/conformance.
