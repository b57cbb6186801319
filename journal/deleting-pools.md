# Deleting a pool

## The problem

`pool create typo --shards 67108864` took every shard that a cluster can have. No new name could be acquired afterward, no
command undid it, and the status said healthy. A smaller slip, such as 20 million for 2 million, kept the name and
18 million shards for good. This was found by using the program as a new user would.

A confirmation or a lower default limit only makes the slip rarer. It has to be possible to undo it.

## What can be deleted

A pool that never stored an event. Events are filed under their shard's id in runs, backups and the archive, and readers
remember a name and a number. A pool with no event has left nothing in any of those places, so neither its ids nor its
names can give a number twice.

It may have been dealt, since workers start at once, and `ResumeSource` saves a cursor before the first item. So tokens and
cursors do not prevent a deletion. Workers do, because one that had joined would wait for ever in a pool that is gone, even
beside a new pool of the same name.

## Where the ids go

| Option | Why not |
| --- | --- |
| Lower the count only if the pool has the highest ids | One new stream after the slip makes it permanent, and a live cluster makes those all the time |
| Never use an id again, and count only living shards against the limit | Backups, `verify` and `accept-loss` keep arrays by id. Each such slip would add up to 1 GB to them, without bound |
| Use again only ids that were never granted | A slip with workers running gives back little |
| **Use every id again, lowest first** | Chosen |

Spare ids are a sorted list of ranges. A range that reaches the highest id lowers the count instead. Snapshots write nothing for them.

## What else names an id

These were found by reading every use of the count of shards and of the extents.

| What | Why it is safe |
| --- | --- |
| A late append, release or revoke | It has a token. Every grant after a deletion is above the pool's highest token |
| Someone who fences with the tokens of a name | The same. The floor is the whole cluster's, since a floor for each name would have to be kept for good |
| `Settle` | A token at or below that floor, for an id that no shard has, has stored nothing. For an id that was taken again, we thought that the usual rules gave the same answer. [They did not](settling-reused-ids.md) |
| A session's unsent changes | They get their names only when sent, so a deletion is refused until they are acknowledged |
| Retention, `group skip` and the hottest shards | They name only streams that have events |
| A late `PutPool`, pause or seek | Their stamps are ordered against the deletion's |
| The slots of other pools | They came from a pool's place in the list, which now changes. So each pool keeps its first slot |
| A group's split into shares | It came from the widest pool with lower ids than the group's. A deletion would have changed that, and shares would have skipped streams. The range is now kept with the group |

The last two would have been silent, and `TestRandomDeletions` checks both.

**That reading missed one.** A server remembers, for each prefix of a feed, how far it has gone through the ids and which matched. A stream
that took a lower id was never looked at, so the feed skipped all its events and said that it had caught up. The simulation found this in 1 of its
120 runs, as soon as an operator in it deleted pools. A deletion now makes the server forget all that it has learnt about ids, and a
spare id counts as under every prefix.

## Costs

On three servers with two storage sets, deleting 60 million shards that were never granted took 37 ms. A pool whose shards were
all granted is read and cleared in one entry, which was not measured.

A range of spare ids below a living shard still counts in the arrays above until it is used again. With 60 million spare, `verify`
took 12.6 s and a backup 2.2 s. Sparse arrays would end that.

A mistyped `pool grow` is the same slip in a pool that has events, so `pool shrink` gives back a pool's last shards by the same steps. It helps only
until one of those stores an event. Giving back single shards between used ones would leave a pool whose numbers have gaps.

## Groups

A share never stores an event, so a group is deleted as a pool is. The request must say that it means a group, since positions are lost.

A resize gives each new share streams of every old one.

| Option | Why not |
| --- | --- |
| Each new share remembers all the old positions, and leaves out what they had passed | Nothing would come twice, but a cursor has room for one position |
| The old shares stop at one log index, and the new ones begin there | A group is usually resized because it is behind, and would have to catch up first |
| Only double or halve the shares | A stream's share comes from a hash of its row of ids, so even those do not nest |
| **All begin at the last index that every old share has passed** | Chosen. Delivery was at least once already |

A share that is in the middle of a round of the sets has passed only the round's start. Apply cannot read positions, and teaching it would tie the replay of old logs to their format. So the leader works
out the new ones, and the command carries a hash of the old. No share may be held meanwhile. Revoking them in the same entry would save the pause, but cost a lease time and a repeated page each.

**The chosen way first stopped groups for nothing.** Consumers often trim what they have handled. A new share that began further back then met those trims, and reported events as missed that
another share had delivered. Ignoring every trim before the resize would have hidden the slowest share's real losses. So the group keeps the old cursors after all, up to 1,024 of them over its last resizes,
and a feed consults them only when it meets a trim. For that, a storage node now says at which log index a mark of freed events ends. Events that are still kept come again as before: a mistake in
the old cursors can thus cost a report, but never an event that could be delivered.

A consumer that keeps its own positions has none for a new share, and "none" means the beginning. It would silently apply old events again, so a resized group refuses a request with no position.

## Sets

A removed set's events stay filed under its number. Giving that number to a new set would mean copying them back, and a cancelled copy would name the host's nodes as free to go.
So the limit of 64 now counts only sets with nodes of their own, and the numbers go on to 255, which is what the table of slots can hold. More than 64 numbers were tried only in the state machine.
