# One changed byte left a follower without entries for good

## Found by

An independent test of consensus.

## How it showed

Without TLS, one byte in the head of a chunk was changed. The follower answered heartbeats, and never got another entry.

## Cause

The reader waited on a stripe that the writer did not use. Only a server that answered nothing at all was dialled again.

## Fix

The sender dials the bulk connection afresh when entries have had no answer for 3 s. The receiver closes it when it has asked
for entries or sent a probe, and no byte has come for as long. Both wait twice as long as the longest recent wait, up to two
minutes, so that a slow link still gets a large message through.

A first version followed only the last wait. The quick answer to the empty append on each new connection would have reset it.

## Cost

A follower whose disk hangs is dialled again a few times. No format changed.

## Test

`TestAStalledBulkConnectionIsDialledAfresh`, `TestASlowAnswerIsWaitedForEverLonger` and
`TestAnUnansweredRequestClosesOnlyASilentInboundConnection`.
