# A page that took long to fetch from a bucket never came

## Found by

Two independent tests of the archive, on real processes.

## How it showed

Each request to the bucket took 1.5 s. `read` gave none of 3,000 archived events in 100 s, in release 0.5.0 too. At 0.6 s it gave them all in about 82 s.
At 3.5 s, a read of 100 events took 27 s with the client of 0.5.0 and 40 s with the present one, against servers of either release. That difference was not traced.

## Cause

A page takes many requests to the bucket, one after another, and the door says nothing meanwhile. The Go client takes such a door for stuck, and asks another, which begins the page anew.

## Fix

A read [fetches its runs side by side](../fetching-ahead.md), with one request for a stream's adjacent blocks, and ends its page by time. A door could instead
have said that a read is making progress, but the reader would still have waited for a whole page.

## Cost

A reader that stops early has had up to two batches of runs fetched in vain.

## Test

`TestAReadFetchesItsRunsSideBySideAndEndsItsPageInTime` and `TestAFeedOfASlowArchiveEndsItsPagesInTime`.
