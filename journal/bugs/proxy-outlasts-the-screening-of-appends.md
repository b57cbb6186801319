# A proxy that held an append for over three minutes put erased bytes on disk again

## Found by

It was a known limit of [the fix for a paused door](paused-door-writes-erased-bytes-again.md).

## How it showed

An append waited in a proxy while its client stored it another way. It was trimmed and erased. When the proxy passed it on more than three minutes later, its bytes reached every server's log.

## Cause

A door screened appends for only three minutes after it had learned of an erasure. Nothing bounds how long something outside the cluster can hold a request.

## Fix

Once the cluster has had an erasure, a door screens every bundle. This also covers a client that itself sends an erased event again under its old number.

## Cost

In such a cluster, each bundle takes one more round trip to the servers, for good. A cluster that has never had an erasure pays nothing.

## Test

`TestALateAppendOfErasedEventsIsAnsweredAndNotStored` in `internal/door/bundler`. Its last step used to demand that screening had stopped, and now demands that it goes on an hour later.
