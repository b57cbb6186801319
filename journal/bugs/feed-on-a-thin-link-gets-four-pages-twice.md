# A feed on a thin link got up to four pages twice

## Found by

`TestAFeedOnAThinLinkDoesNotGetEachPageTwice`, which missed its bound of 75 s once, by 0.09 s.

## How it showed

The link needs 50 s for that feed. It took about 63 s in 89 of 100 runs, and about 73 s in the others.

## Cause

A feed asked for pages ahead until one of them was out of date, even after pages that had each taken 5 s. A server forgets an early page after 3 s, so all of those came twice.
They were two, or else four, which we put down to a race between the feed's stop and its allowance for more pushed pages.

## Fix

After a page that took over 3 s, a feed asks for none ahead until one takes under a second. A page that was early, or that waited for events, does not count. The feed now takes 51 s.
Only the Go client asks for a feed's pages ahead.

## Cost

A feed whose pages take over 3 s because the server is busy no longer overlaps them with its own work.

## Test

The same test, whose bound is now 60 s. It failed in 4 of 4 runs before the fix.
