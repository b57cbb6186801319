# One hung request to the bucket stalled a feed for 20 s

## Found by

An independent test of [fetching ahead](../catching-up-from-the-archive.md). No release has the fault.

## How it showed

A feed read from the archive, and the bucket never answered one request. The feed took 22 s, where 0.7.0 took 8. With one request in fifty hung, it took 63 s against 19. No event was wrong.

## Cause

A part that is fetched ahead outlives the page that asked for it. So when the client gave up on a page and asked again, the repeat joined the hung request, and waited for the rest of its 20 s.

## Fix

A page that stops waiting for a part ends its request. Any other page that waited for it reads its bytes directly.

A second independent test showed that a group's share still waited for 19 s, since a client never repeats a page in the middle of a push. So a page now also reads directly once it has waited 3 s for a part.
The part's request goes on, or a bucket that is only slow would never deliver one.

## Cost

Up to 1 MiB is fetched again when a reader withdraws a page that was waiting. From a bucket that needs over 3 s for a part, its bytes are fetched twice.

## Test

`TestAPageThatIsAskedForAgainJoinsNoHungRequest` and `TestAPageThatNobodyRepeatsPassesAHungRequest` in `internal/storage`.

An independent test of the wait of 3 s found a cost. With a bucket that takes 3.5 s for each request, a group needs 85 s to catch up, against 31 to 40 s, and fetches 3.7 times the bytes. At 2.5 s it is not slower.
The page waits only for its own read once it has begun that. Taking whichever comes first should end this, and is not built.
