# Incremental backups

## Problem

At 3 TB a day, a full backup of a week would take about 20 hours, and a restore put all of it on every server.
Runs never change, but their files do: merges, trims, erasures and the archive all replace them under new names.

## What a backup copies

The options in this entry were weighed on paper, and only the chosen ones were built.

| Option | Why not, or why |
| --- | --- |
| Each run whose name the repository lacks | Every event would be copied three times as it is merged, and one erasure would copy the whole history |
| Name the archive's objects | The cluster deletes them, and a backup must outlive its cluster |
| Have storage nodes upload by themselves | It spares the server's network. But every node needs the bucket's keys, a folder must be shared, and it is a second export |
| **All that follows the log index that the repository has reached** | Chosen. The export already resumed from an index when a node failed, and already cut merged runs into their parts |

So there is one export. A file is the case in which the caller has nothing. The sets now write into the stream at the same time.

## The repository

| Option | Why not, or why |
| --- | --- |
| One file for each backup, which names its parent | A prune could free nothing, since the newest backup needs the oldest file. A first backup could not be resumed |
| A manifest that lists its runs | A prune that rewrites a run must change every manifest, and one that is still being written. That needs a lock, and a lock in a bucket needs a clock to break it |
| **Runs that name the index as of which they were trimmed, and no lists** | Chosen |

A backup may use any run whose index is no higher than its own, and prefers the widest and then the latest. A prune deletes a run only when the oldest backup that stays
prefers another. Every later backup then does too, so neither needs to know of the other. The runs of a killed backup count for the next one with no further code.

That holds only if a run has every event that was kept at its index. A storage node may free events that were trimmed after the backup's cut, and a file just records those as trimmed.
In a repository, such a run from a slow backup could take the place of a sound one in a backup that had already ended. So the command refuses it, and takes a new cut, which costs one more state.
If the new state still lacks the trim, a vouch has lost it, and the run is accepted. In 50 simulated runs with trims, 6 of about 500 tries ended in this way.

After a vouch, the same indexes may mean other events. The first new run's digest shows that, and the backup begins a new chain.

## Trims and erasures

| Option | Why not, or why |
| --- | --- |
| The next backup copies each run that the cluster has rewritten | Its time would follow the history again |
| A periodic full backup | It is the 20 hours that we set out to remove. It remains as `--full` |
| Rewrite the earlier backups at an erasure | It keeps more restore points. But it would also take from them every mistaken trim, which is what they are for |
| **The prune rewrites runs, by the trims of the oldest backup that stays** | Chosen. No backup ever changes what it restores, and it needs no cluster |

A backup records the cluster's latest erasure, so a prune knows when it must be exact, and there is no flag to forget. Otherwise it rewrites a run when half is trimmed, as the cluster does.
A trimmed run keeps a mark for each stream, so the prune also merges such runs. Without that, a repository under retention would grow for ever.

## Restoring into sets

Streams and feed positions name sets by number, so a set's runs cannot be split or renumbered. Each old set gets new nodes, or is
[removed into](retiring-sets.md) one that has them. Set 0 stays on the servers.

That alone left the restoring machine with three copies of everything. The id and the token floor must still be decided once, so `--defer-events` writes the folders with an order in place of the runs, and
each node fetches its own. A node refuses to start while the order is there. One that started empty would report its set's history as lost.

## Measured

`bench/backup/run.sh` has three servers and one storage set, with TLS and an archive. Each round appends 64,000 events of 200 bytes to 16 streams.
It ran on four cores of a heavily loaded machine, so the bytes are exact and the times are rough. Runs were merged across the last backup's end in one round of each.

| History | 1 million events | 10 million events |
| --- | --- | --- |
| First backup | 151 MB, 1.8 s | 1,512 MB, 18.7 s |
| Each of 12 later backups | 9.7 MB, 0.13 to 0.46 s | 9.7 MB, 0.13 to 0.42 s |
| The one with a merge across the last | 0.31 s | 0.42 s |
| The one after a stream was erased from every run | 9.1 MB, 0.31 s | 9.1 MB, 0.35 s |
| The prune that removed that stream | 2.0 s | 3.2 s |

The state is copied whole each time. With 2 million shards that had no events it was 2 MB, and the backup took 0.3 s. Shards in use take more.

Cutting a merged run is cheap with few streams, whose new events have blocks of their own. With 2 million streams, every block has some. In a merged run of 16 million events (1.6 GB),
one window took 4.3 s to cut out, and eight took 36 s, since each part reads the whole run. A backup has at most one such run in each set, whatever the history.
Sending that run whole would be quicker, for up to 16 times the bytes. We kept the bytes.

## What the tests found

The simulation kills backups and prunes, or cuts their power, two at a time. In its first 300 runs it found one bug. A `--full` backup that was killed in its first upload left a file of a chain that had no whole object.
Later backups stayed in the earlier chain, every prune took that file for a newer one's, and it kept an erased event. Unfinished uploads now count when a backup picks its chain.

A search on many machines found a second (seed 100600329). A slow backup stored its state after a later one had ended, and after a prune had listed the repository. The prune deleted its runs and not its state.
That backup was not one to keep, but it stayed listed as damaged, and a prune that kept more refused to run. Listing again afterward would leave the same result if the prune were killed first.
So before it deletes anything, a prune now stores an empty mark with the id of the oldest backup that stays, and no earlier state counts from then on.
The next search showed that this went too far (seed 131300315): a prune that was to keep four, and found one, hid a slow earlier backup. Before the mark, it could have deleted that backup's runs.
A prune now does nothing while there are fewer backups than it is to keep. It cannot tell a slow backup from a killed one, so what a killed one left waits until then too, even if it holds erased events.

Reading found another. A released server's manifest has no count of sets, so a prune of its backup would have kept no run. Such a stream is refused.

## What is left

- A backup and a prune each list the whole repository, which has about 100,000 objects for a week of Harborline's. That part does follow the history, and has not been measured at that size.
- All of a backup passes through one server, and through scratch files on the command's machine.
- Each backup reads its whole chain, so its time follows the history. See [the bug that made it so](bugs/backup-succeeds-on-a-damaged-chain.md).
