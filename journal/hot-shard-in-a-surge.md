# The hot shard in a surge

## The problem

`surge` was calm only 14 to 31 s after its end, against a target of 10. In a run at full size we had each door print its state once a second. These are the most that any door had.

| Seconds into the run | 10 to 14 | 14 to 24 | 24 to 44 | 44 to 48 | 48 to 60 |
| --- | --- | --- | --- | --- | --- |
| Unanswered, MiB | 10 to 29 | 39 to 50 | 27 to 65 | 14 to 30 | 1 to 19 |
| The queue behind the door, s | 0.2 to 0.8 | 0.6 to 1.1 | 0.4 to 2.2 | 0.2 to 0.5 | Under 0.4 |
| The largest credit that was earned, MiB | 15 to 24 | 6 to 24 | Under 1 | 0.4 to 7 | 23 to 32 |

So the hot shard stored almost nothing for 20 s, and its median wait was 25 s where that of all events was 4.6. The others had caught up by the 50th second, and the last 10 s were the hot shard's alone.
One stream catches up at only about 250,000 events/s in driftlab, however idle the cluster is.

Two rules did that. Both take the whole queue for the sender's doing, but 10,000 clients with one batch each keep a queue however little credit they have.

- A door shares out a budget of 32 MiB. Once the crowd had filled that, every credit was the even share, 4 KiB.
- A hot shard bears a queue of 600 ms. Behind a longer one, its credit shrinks in every round trip, down to nothing.

## Options

A sender is now *large* if it has earned 32 KiB, or has that much unanswered. The figures are from a model that joins four real cores to 40,000 real senders, and offers 250 MiB/s, of which a tenth is the hot shard's.
Each cell has its share of what was stored, and the longest queue in seconds.

| The service stores, MiB/s | 70 | 120 | 170 | 220 |
| --- | --- | --- | --- | --- |
| Before | 2%, 1.4 | 4%, 0.8 | 8%, 0.7 | 6%, 0.7 |
| Large senders count only each other toward the budget | 2%, 1.4 | 6%, 0.8 | 11%, 0.8 | 11%, 0.8 |
| That, and every large sender bears 600 ms | 2%, 1.4 | 6%, 0.8 | 11%, 0.8 | 11%, 0.8 |
| They do not give way to the queue while they have under a third of it | 9%, 1.6 | 10%, 0.9 | 9%, 0.7 | 11%, 0.8 |
| **The first and the last** | **8%, 1.5** | **12%, 1.0** | **13%, 0.9** | **11%, 0.9** |

The last rule alone is enough in the model, whose crowd is over the budget only at times. The real one was over it for 28 s on end, so we kept both. The crowd's queue gets up to 0.2 s longer.
A larger budget would have needed no rule, but it doubles a door's memory and fails again with twice the crowd.

A first version let a large sender's credit cover its whole round trip. That would also have covered a queue on its own link, and let that grow without bound. It covers only the time behind the door.

`TestAHotShardKeepsItsShareOfDoorsThatACrowdOverloads` is the model's second column.

## At full size

These are single runs of `surge` with TLS, on hosts that were not alike. The last also has a smaller limit on [the writes that go to the record](one-sync-for-each-commit.md), and other changes to the client.

| | Before | Before | After |
| --- | --- | --- | --- |
| Steal, % | 15.7 | 10.8 | 3.5 |
| The median wait, s | 2.8 | 4.6 | 2.1 |
| The hot shards' median and longest, s | 17, 34 | 25, 35 | 1.5, 8.8 |
| The backlog is gone, s after the surge | 38 | 30 | 10 |
