# A paused leader cleared the marks of servers that had gone back

## Found by

An independent test of the fixes for old and damaged disks.

## How it showed

The leader was paused, and the other two confirmed an append and came back from images. It woke and sent them entries from before its pause. They dropped their marks, and the next leader used a number again.

## Cause

A follower took any entry with data of its leader's term for proof. That shows that the leader had once ended its inquiry, and not that it still leads.

## Fix

The follower must also get a read index in that term. That takes a majority of sure servers, after the follower has started.

## Cost

One round trip to the leader after a follower's start.

## Test

`TestAPausedLeadersEntriesProveNothing` in `internal/testing/nodesim`. `OLD_ENTRIES` in `models/halt.pml` is the old rule.
