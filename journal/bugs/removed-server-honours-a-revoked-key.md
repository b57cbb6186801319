# A removed or half-refilled server honoured a revoked key

## Found by

An independent test of keys, on real processes, and a reading of [an earlier fix](new-server-honours-a-revoked-key.md).

## How it showed

A server was removed while it was down, and a key was revoked. When that server started again and could reach no member, it gave the key its profiles.
A member that was cut off halfway through a refill could do the same.

## Cause

With no leader, a server accepts the keys that it knows if its state lists it as a member. A revoke waits for all members, but not for a removed
server, and a refilled one has forgotten what it had saved.

## Fix

A server that knows that it has lost writes no longer judges keys by itself, unless a majority answers and none of it knows better. Without
that exception, nobody could take a vouch once all disks had gone back.

Members now tell a removed server of its removal as soon as it reaches one. It keeps that on its disk, and judges no key from then on.

**One case seemed beyond a fix.** A server that was removed while it was down, and has reached no member since, has exactly the disk and the inputs of a member
whose peers are down. That member must serve stale reads and the status to the key, since they work with no majority, and the last surviving
server may be the only way to the data. Any rule gives both the same answer. The same holds for an old disk that has lost its witness.

The same answer can be a refusal, though. Such a server now gives more than its health [only to the keys that an operator has named](../keys-in-an-outage.md).

## Cost

A server that has lost writes, and is cut off from the majority, gives no status or metrics to anyone, as one with an empty folder does.

## Test

`TestARemovedServerThatHasMetAMemberHonoursNoKey` in `internal/server`, and `TestServerThatWasRemovedWhileAwayLearnsItForGood` and
`TestServerThatHasLostWritesIsOutdatedUnlessNobodyKnowsBetter` in `internal/authority/consensus`, and
`TestServerWithNoMajorityTrustsOnlyItsOutageKeys` in `cmd/driftproof`.
