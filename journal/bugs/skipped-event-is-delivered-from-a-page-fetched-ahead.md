# A Go consumer got an event after `group skip` of it was confirmed

## Found by

An independent check of clients' records against the promises, on real processes.

## How it showed

The consumer was behind, and its next page still had the skipped event.

## Cause

The confirmation of a page that was fetched ahead checked trims and the key, but not the group's skips.

## Fix

It now fails if the skips have changed, and the client asks again. A request that waits for events also reads the group
again for each try.

## Cost

None.

## Test

`TestAnEarlyPageIsNotConfirmedAfterASkip` in `authority/replica`.
