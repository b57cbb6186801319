# A set that was down stopped feeds whose streams had never been in it

## Found by

An independent test of readers.

## How it showed

With all nodes of set 1 down, `feed s0 --follow` gave no more events, though `s0` had only ever been on the servers.

## Cause

Each round of a feed asked every set that had any verdict past its position, whatever the feed's streams were.

## Fix

A feed first asks a set without waiting long for silent nodes. If the set cannot answer, the feed goes through its streams,
and passes over the set only if none of them has ever been placed there (`query/unneeded.go`). Otherwise it waits as before.
It also waits if it would have to go through more than 262,144 streams, and a group that is moved to a time still needs
every set for its search.

## Cost

None while the sets answer. While one does not, each round of such a feed goes through its streams.

## Test

`TestAFeedWaitsOnlyForASetThatHasHadItsStreams` in `authority/replica`.
