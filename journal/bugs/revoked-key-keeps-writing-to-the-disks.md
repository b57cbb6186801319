# A revoked key's open connection went on writing to every server's disk

## Found by

An independent test of the doors.

## How it showed

Ten seconds after its revoke, a key sent 200 events of 1 MiB on a stream that it had open. They were fenced, but the
servers had written 700 MiB.

## Cause

A door checked a connection's key once. It then relied on the state machine's fence, which acts after a bundle is on
disk.

## Fix

The leader tells its doors the ids of the revoked keys. A door refuses their appends and requests, and ends their
streams of appends. Only a command that locks out its own sender still passes, so that its repeat is answered.

## Cost

Each frame of appends and each request takes one search of a sorted list. The leader's announcements grow by up to 3
bytes for each revoked key. An append of a revoked key is now refused as unauthenticated, where it was fenced.

## Test

`TestARevokedKeysOpenConnectionWritesNothingToTheDisks`.
