# Sessions outlived a vouch that had lost part of their history

## Found by

An independent test of the clients. A second run of it showed that the first fix missed short losses.

## How it showed

Go, Python and TypeScript workers ran while the servers' disks went back a few seconds and the operator vouched for
them. Their sessions were older than the lost part, so they went on renewing. Workers kept their shards and stored
nothing more, `Acquire` hung, and a lease that had been granted in the lost part was still held beside its new holder.
The status said healthy.

After the first fix, a loss of half a second still stopped 8 of 9 workers, since it had appends and no renewal.

## Cause

The session survived with a lower version, counter and next number than its worker had. The service took a version that
it had never reached, and answered appends and acquires `OUT_OF_ORDER`, which clients repeat without limit.

## Fix

From cluster version 4, the state keeps the index of the latest vouch. It bars a session from before that as soon as its
worker reports a change or a confirmed renewal that the log does not have, or skips a counter. This needs nothing of the
clients, so it covers released ones too. A barred session is answered `SESSION_ENDED` and its tokens are fenced, but its
shards wait for a whole lease, as those of a revoked key do.

Lost appends and saves are for the clients to notice. All three give up a lease if `OUT_OF_ORDER` answers a copy that was
sent after all earlier batches of the lease were confirmed. That copy enters the log after them, so only a loss can
explain the answer. The streams of Python and TypeScript match each reply to its request. The Go client marks such a
copy with a bit of its tag, which every door echoes, so a late or repeated ack of an earlier copy proves nothing.

## Attempts that failed or were set aside

- The first fix ended the session at once, which freed its shards at once. If that answer was lost, the worker went on
  believing in its lease beside the next holder.
- Ending every session at a vouch would be simpler. But a vouch for the right disks loses nothing, and the manual promises
  that such an outage only suspends leases.
- The service could revoke a lease that has been out of order for some time since a vouch, which would cover released
  clients. But it sees the same when a first batch is pushed back again and again while later ones arrive. No request
  says what its sender has had confirmed, so any such rule could cost a lease after a vouch that lost nothing.

## Cost

A snapshot of version 4 has one more number, and one more bit for each session. The shards of a barred session stand still
for 1.1 lease times. A client that breaks rule 6 of the HTTP API, by sending a counter before the last has succeeded, can
lose a session from before a vouch.

What is left has three trials in `knownbugs`, and the runbook says which workers to restart:

- Before `upgrade finish` no session is barred.
- A released client still repeats an append for ever if a vouch has lost the one before it and no renewal.
- A lost release or join that brought no change shows only at the session's next counter, since renewals carry none.

## Test

`vouch_test.go` in `internal/authority/state`, `TestOutOfOrderEndsALeaseOnlyIfNothingEarlierWasPending` in
`internal/client/holder`, and the conformance rule `ALeaseEndsIfItsConfirmedAppendsAreGone`.

## Later

[Epochs](../epochs.md) replaced the leaps of terms and tokens, and end every session at a vouch. Their tests are in
`internal/testing/operations/recovery_test.go` and `internal/authority/consensus/history_test.go`.
