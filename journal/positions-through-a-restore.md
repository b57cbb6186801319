# Positions and marks through a restore

## The problem

A restored cluster has a new id and epochs of its own, so it refused every position and mark of the old one. The manual offered a consumer with its own positions two ways on. With a new group it
[skipped its backlog](bugs/manuals-new-group-after-a-restore-skips-a-consumers-backlog.md), and with a rebuild it [lost the rows of trimmed events](bugs/manuals-rebuild-after-a-restore-destroys-rows-beyond-retention.md).

## A position before the fork

Log indexes and the lineage go on through a restore, and the state already kept the earlier epochs for settling, with the restore as a recovery. So `LogView.Judge` now uses those for an epoch that the cluster's own chain lacks.
A position of another cluster must name one of them. An epoch's id has 64 random bits, so this needs no cluster id, and works for clusters that release 0.7.0 has restored. Nodes and backups still go by the cluster's own chain.

## A position past the fork

This is the usual case, since even an idle consumer moves on after the backup.

| Option | Why or why not |
| --- | --- |
| A new group with `--from-now` | Some shares may be behind the fork while others are past it, and the writers must not have begun |
| Set every refused position to the fork | A feed takes one set after another, and a stretch stream by stream. So it can be past the fork for one stream and before it for the next, and would skip events |
| Set it to the last index that all its streams had passed | Events come twice |
| A command that converts a position | It is one more call in the API, for what the refusal can say |
| **The refusal gives the position with every index cut to the fork, and the same set, stream and number** | Chosen. It has had exactly the same kept events |

The refusal also gives the old position's mark. A read with that mark names each stream's first lost number, by the same judgement of the fork, even after the writers have gone on.
Listing the streams' ends would not do after a recovery whose fork is a guess.

That number must outlast trims, so the state [notes each stream's end](bugs/steps-after-a-restore-discard-a-trimmed-streams-rows.md). A position of [another restore](bugs/second-restore-refuses-a-position-with-no-way-on.md) is cut in the same way.

## Checked

`TestAFeedGetsEachEventOnceThroughARestoreWhereverItWas` stops a consumer after every page of two events, with one set and with two, both while it follows the log and while it reads it later. It takes each of them through the restore, and counts every event.

## What is left

If the old cluster was recovered after the backup, the restored one does not know that epoch, and refuses its positions with no way back that the manual vouches for. The same holds for a position from a restore of an earlier backup. A trim with an old cluster's mark is still refused, since that is a rule of apply and a new read gives a new mark.
