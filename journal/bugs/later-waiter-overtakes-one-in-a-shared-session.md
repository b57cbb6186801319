# A later waiter overtook one that shared its client

## Found by

An independent test of leases.

## How it showed

Of three waiters, the first two shared a client, and the order was 1, 3, 2. Another client's `TryAcquire` overtook a call that waited behind its own client's lease.

## Cause

The service gives a session one place in a shard's queue. All three clients kept a second call for the same name to themselves until the first one's lease had ended.

## Fix

Such a call now takes its place in a spare session. The calls for one name get their places one at a time, so they keep their order within the client too. A spare session is closed once it has been idle for two to four lease times.

Several places for one session would need a new command, a new snapshot format and a way to withdraw one place of several, and would not help before an upgrade is finished.

A client has at most 64 places in one queue, and later calls join it as places become free. A Go program that calls `Session.Acquire` or `Session.Queue` twice for one name asks for both leases in that session, which [needed several places after all](waiters-of-one-session-share-a-place.md).

## Cost

A session for each call that waits behind another of its client for the same name. In Go, such a lease's `Session` is not the default one.

## Test

The conformance rule `WaitersOfOneClientKeepTheirPlaces`, and the tests of spare sessions in `internal/testing/client`.
