# A group that fell behind never caught up, since its shares gathered at one follower

## Found by

[Runs of `steady-apart`](../upkeep-on-separate-machines.md#after-the-rebuild) at 800,000 events/s, with a machine for each server.

## How it showed

The group was 2 to 6 minutes behind after ten minutes. In the worst run one follower served all eight shares with 0.7 of a core, and the other served none.
On average 2.2 of its four turns for readers were waiting for the state's lock.

## Cause

It came with [keeping feeds off the leader](../the-leaders-link.md#feeds), and had two parts.

- A share left a follower that was slow, but nothing brought it back. It preferred the server of its last page for as long as it was behind.
- A page took the state's lock for each change of stream, to learn the name and where the stream begins. With two million streams that is at nearly every event, and each time it could wait for apply.

## Fix

Among equal followers, a share that is behind goes to the one that its number picks. The door ends a push that is elsewhere after a second, or after ten if that follower has refused it.

| Option | Why or why not |
| --- | --- |
| A door counts its pushes at each follower | A group's consumers may each have another door, and no door would then see the imbalance |
| Servers report their readers' load | It needs a new message, and all doors would move their shares at once |
| Go back to the leader | Its link is the fullest |
| **The share's number decides** | Chosen. Every door comes to the same result, and has nothing to remember |

A page now names a pool's shards and finds their trims through `state.PoolStreams`, which needs no lock. It still takes the lock for a shard in no pool, and for an event that is gone.

## Cost

At a follower's own door, half of the shares that are behind now come through the other follower, which is one more hop. A follower that is slower, but not slow, still gets an even part.

With everything on three cores, `bench/catchup -events 4000000 -window 10000000 -cores 3` read 283,000, 290,000 and 324,000 events/s with the lock, and 361,000, 319,000 and 294,000 without. Both had the shares spread, and the data in memory.
That is within the noise, as it should be where apply is nearly idle. It does not show what either change gains on separate machines.

## Test

`TestSharesThatAreBehindSpreadOverTheFollowers` in `internal/door/upstream`, and `TestAFeedTakesAPoolsEventsWhileApplyHasTheState` in `internal/authority/replica`. Each fails without its part of the fix.
`TestAFeedTellsOfAPoolsTrimsThatComeWhileItsPageIsRead` checks that no trim is overlooked.
