# After a seal, `group peek` showed a good event in place of the one at fault

## Found by

An independent test of the readers, on real processes.

## How it showed

A share had come to rest before an event that it failed on, and peek showed that event. Once the window was sealed, peek showed a
later event of another stream. An operator who skipped it would have lost a good event.

## Cause

A position between two log entries does not say which event is next. A window gives the next entry's, and a run gives those of its
first stream. With several sets, an append to an earlier set changes it too.

Two more things could keep a share from coming to rest. Empty pages used up the small pages that follow a failure, and the Go client
joined small pages that it had fetched ahead.

## Fix

A holder that follows a failure, or a holder that saved nothing, gets a page of one event only from a position inside a stretch that is
read in the order of streams. That order never changes. From any other position it first gets an empty page that leads to such a one,
and every client saves that. Empty pages no longer count, and a small page is not confirmed if it was fetched ahead.

A seal that comes while the failures are still narrowing down the page starts that again. Keeping pages small until the end of the
run would avoid it, but would have a share read millions of events one by one after a short outage of its database.

## Cost

Up to one more request for each page of one event after a failure. No format changes.

## Test

`TestPeekShowsTheEventAtFaultAfterASeal` in `internal/testing/client`.
