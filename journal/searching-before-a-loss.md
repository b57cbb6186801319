# Searching before a loss

## The rule

Nothing counts as lost, moved or erased until every place has been searched, by extent and not by name. A copy that is found is used. If it cannot be
used, the command is refused and names it, so that only the operator can give it up.

Eleven bugs came from the lack of that rule. In most, the runbook's own steps deleted the last sound copy.

## The places

| Place | How it is found | What is done with it |
| --- | --- | --- |
| Another object in the archive, if the node has the lost one's index | It overlaps, and both have one digest at some cut | Its events up to that cut are read like a peer's, and the run is written again |
| The same, if no node has the index | It ends at a known cut, or [begins at one of the present epoch](bugs/accept-loss-refuses-an-uncommitted-object.md) | It is copied whole. Any other is refused |
| An old version in a bucket | It overlaps a committed object that is missing or damaged | Refused, since the keys may not be able to read it. No move or erasure deletes it |
| Another folder of the cluster at the archive's address | The address is listed | Every attach, move and forget takes it over. A loss or an erasure waits for that |
| A run in a member's `abandoned`, or an object that reaches past a fork | It has the missing run's digest, or a missing bundle's times | Its sound events go into the stand-ins |
| A former node's sound run | The set remembers the node, or it calls in | It is copied, whatever erasures it has missed |
| A former node's damaged run | The same | It is copied with its damage if that replaces nothing readable, and is otherwise refused |
| A former node's part of a merged run | The same | Its events are read like those of another object |
| A former node's bundles | The same | They make the run again if their verdicts are kept, and are otherwise refused |
| A former server's Raft log | The set remembers the server | Refused |
| A former node that is down | The set remembers it | Refused, until the operator says that its files are gone |

## Decisions

**A folder is the cluster's own if it has a known claim, or a run that meets a committed one at a cut.** A claim alone is not enough: S3 tools do not
copy empty folders, and a move that the log has lost leaves a claim that nobody knows. Taking over any folder with the cluster's id was rejected, since
a move empties it, and it may be another founding's. A digest covers the bundles' names and sums, so two foundings do not share one.

**A folder that is taken over gets a new claim.** What is known of places only grows, so a place that has been emptied cannot come back under its old
claim. With a new one, a copy that was still running is simply taken over again.

**A member that takes an outside copy does the latest erasure again.** It lowers its own record of that erasure before it installs the copy, and is then like a node with an old
disk. Giving the former node the erasure would need a ledger for it. Beginning a new erasure afterward would leave the bytes if the leader
died in between.

**A whole copy with other bytes takes a lost object's place in the ledger.** A run that is written again gets its old name only if its bytes come out the
same, which they do not if an earlier release wrote it. Its events could then be read, but the ledger kept naming the lost object, and so erasures waited.
The node that leads now commits the new name and removes the old in one entry.

**A recovery still lists the archive once, and does not wait for the claim.** Waiting would deadlock a repeated move, whose first run has deleted
that claim. What that listing misses is now found by `set accept-loss`, which gives up only the events that the lost trim had freed.

## What is left

- A node that left before version 6, or before the last 64 of its set, is asked only if it calls in. The operator must [say that such nodes are gone](bugs/accept-loss-does-not-know-a-node-that-left-before-the-upgrade.md).
- Reads wait until the operator runs `set accept-loss`, even if nothing is lost. The search reads whole objects, so it does not start by itself.

The simulation puts the archive back from a copy in every run that has one. No event may be given up, and the last erasure must leave no byte in the copy.
