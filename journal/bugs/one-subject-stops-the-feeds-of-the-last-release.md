# One event with a subject stopped every feed of the last release's Go client

## Found by

Rolling a real cluster from 0.4.0 with that release's clients attached, and then using the new features beside them.

## How it showed

The old Go feed, consumers and `driftproof feed` ended with "garbled message: a page's heads are cut short", and did so again at each
restart. Reads of one stream, and the Python and TypeScript clients, went on. No event was wrong or skipped.

## Cause

A packed page has a subject's length in the high bits of its event's size, which the old client takes for damage. This was known, and
the changelog said to rebuild all readers first. But any writer could so stop another team's reader for good, with a message that names no cause.

## Fix

A client says that it can unpack subjects. For any other, the server leaves them out, as protobuf does for the other clients.
It then compresses that page's payloads itself. Pages with no subject cost what they did.

Giving old clients no packed pages at all needs less code, but would have slowed their feeds in clusters that use no subjects.

## Test

`TestAPackedPageHasSubjectsOnlyForAClientThatCanUnpackThem`.
