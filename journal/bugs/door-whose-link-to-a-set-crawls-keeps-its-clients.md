# A door whose link to a set only crawled kept its clients

## Found by

An independent test of the fixes of overload.

## How it showed

A gateway's links to a set's nodes carried 10 kB/s each. An append of 900 KB through it was not confirmed in 60 s, though the
servers' doors were fine, and the status said "healthy". No bound applied, however slow the links were.

## Cause

[A bundle that was arriving](busy-set-makes-doors-blocked-and-clients-circle.md) counted as progress for any length of time.

## Fix

It counts only for as long as the oldest bundle needs at 128 KiB/s. The door is called blocked 3 s after that, and its clients leave
if another door works. The same append is now confirmed after 10 s.

If a bundle is stored after its time all the same, all doors may be as slow. The door then allows twice as long for ten minutes, and
at most eight times as long, so that clients do not go round in circles.

## Cost

While a door's share of a full link is under 128 KiB/s for each node, its clients may move and send their appends again, up to three times.
Under 16 KiB/s they may keep moving. A bundle of 4 MB on a crawling link holds its door's clients for 34 s.

## Test

`TestADoorWhoseLinkOnlyCrawlsIsBlockedOnceItsBundleHasHadItsTime`, which also fails if arriving bundles do not count at all, and
`TestBundlesThatAreAllSlowGetLongerButNotWithoutBound`, in `internal/door/bundler`.
