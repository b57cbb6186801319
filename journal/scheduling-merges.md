# When merges run, and who runs them

## The problem

With [a machine of 8 cores for each server](upkeep-on-separate-machines.md), e94dab29 merged 1.2 to 1.6 groups of windows in 10 s at every rate. At 500,000 events/s 1.4 are due, and at 1.2 million 3.4.
The followers had 2 to 3 cores idle. Their goroutines showed the merging loop waiting half of the time for one of its two slots, and the other half for the end of its round.

- A round began no merge after 5 s, and then waited for its slowest one, and for up to a second more.
- A node took two groups at most, whatever its cores, and a copy took a slot from a merge.
- A node stepped in 10 s after a group fell due, so in a backlog every group was every node's. Only a list that could be half a second old kept two from merging the same one.
- Merged runs that waited for a slow bucket counted for nothing.

All of this was decided amid locks and I/O, where no test could count idle slots.

## The roofline

An event took about 2.5 µs to merge and check, and 0.7 µs to copy and check. One merge keeps little more than one core busy. At 1.2 million events/s each follower thus needs 1.5 cores for merging and 0.4 for copies,
and the leader 0.8 for copies. That fits into 8 cores beside the appends, but only with three or four merges and some copies under way on each follower all the time.

## Decisions

**The decisions are in `storage/plan`.** `Stock` says which groups are due and when merging is late. `Queue` says which of them a node may begin, in what order and how many at once. No message or format changed,
and no rule of deletion, so the Spin models still hold. Old and new nodes can share a set.

**Calls overlap, and the newest fills the slots.** A merge needs the trims of the server that calls `Tidy`, and those hold only through that call's cut.

| Option | Why or why not |
| --- | --- |
| The node merges by itself, with no trims | It is the simplest. But every merge would keep its trimmed events, and reclaiming would write them a second time |
| One long call that is sent newer cuts | It needs a new message and a version, and its table of trims would never be renewed |
| Each call is one worker | Slots would fill at one a second, and each would fetch its own table of trims |
| **A new call each second takes over, and earlier ones wait for what they began** | Chosen. Up to six overlap. With a leader of 0.7.0, which makes one at a time, the slots stay full until that call's groups are done |

**Slots go by cores.** A node merges one group for every two cores, up to eight, and copies as many beside. The leader has half as many slots for merging. Levels and sets that have work share the cores.
We had meant to open slots gradually as groups wait. That is needless, since a set that keeps up has only as many groups due as it has at work.

**Turns only say who begins first.** Nobody begins a group that a peer says it is merging, until that peer has not said so for 10 s. A node stops saying so once its merge has got through no bytes for 20 s.
A follower takes over a group that nobody has begun after 2 s, if the one whose turn it is has other work or lacks the runs. The leader takes only what nobody has begun for 10 s for each follower.

Two nodes can still begin one group in the same half second. Both then see that, and the one with the higher id stops.

| Option | Why or why not |
| --- | --- |
| Strict turns while the owner makes progress | A follower at a fifth of the speed would keep half of the groups, and the archive takes them in order |
| Announce, ask the peers, and then begin | It costs each merge a round trip. Nodes that the leader calls in the same instant could both withdraw, again and again |
| **Begin, and give way** | Chosen. In the model it wastes under a twentieth of the work in the worst order, and no group is merged twice |

**Merges give way to appends until five groups are due.** Each has its own pacer. Once late, they stop resting, and pause for sealing only while over ten windows are held, which is where doors slow writers.

**Three windows are sorted at once on 8 cores while more than three wait.** Once merges kept up, sealing was the next limit, from about 900,000 events/s. Each follower's one sort was always under way, and used 0.4 of a core.

**A slow archive is a backlog, and a dead one is not.** The archiver hurries once a run has been due for 20 s. The status names the set once some run has been ten minutes overdue for ten minutes.
Doors slow down only once overdue runs take as much of the disk as is still free, and then settle at the archive's pace. To brake by the count of runs, as for merging, would have made a slow bucket worse for writers than a dead one.
A node asks for no brake while it sees the archive fail or a peer says that its uploads do, or after that has taken no run for 35 minutes. What piled up in an outage slows nobody afterwards.

**A group of 256 windows is not merged both ways.** A node saves up two such groups. One that has yet to copy the first merges the third in sixteens, while the node that made the first would have saved it up and merged it again.
So a node gives up saving a group of which a peer has merged a part. We found this on paper, and only a unit test has shown it.

## Measured

**The target of 1.2 million events/s is missed.** These are single runs with a machine of 8 cores for each server, TLS, a consumer group, windows of 60 MB and `archive_after` at 10 s.
Each had other machines and other steal, and each build also has changes to the cost of runs and to the archiver. So they do not show what any one change gains.

| Build | What it has of this entry | Kept up with | What fell behind next |
| --- | --- | --- | --- |
| e94dab29 | Nothing | 500,000 events/s, barely | Merging, at 33 to 40 MB/s whatever the rate |
| 564a6151 | The queue and the slots | About 800,000 in merging, at 55 MB/s | Merges that slept, and the archive, whose bucket was too slow in that run |
| e425002f, with followers that upload | The same | 800,000, and about 1 million in one run of two | Sealing, with one sort at a time |
| fd096692 | All | 800,000, with the archive | The copies of windows. The leader's link was full at 215 MB/s each way, where the row above had carried 300 and 275. It also served the group's feed |

In the last two rows the followers uploaded, which was [taken out afterwards](into-the-archive.md#why-the-second-design-was-taken-out).
In the last run 0.6 to 1.2 sorts were under way, and 3 to 5 copies of windows on each node waited for the network. So the last two changes removed the waits that they were meant to, and have yet to show a higher rate.
With default windows, 564a6151 fell behind at 1 million events/s, in the copies of windows and in merges that slept. A server's return after 45 s and the appends' p99 beside a cluster with no archive were not timed for this entry.

**Four shared cores show nothing.** Three servers drained a backlog of 14 groups with 13 million events, in memory, and each believed that it had 8 cores. Before the change that took 19.8 and 19.0 s, and after it 18.5, 19.4 and 21.1 s.
The cores were full in both. The servers used 69 and 71 s of CPU before, and 76 to 87 s after, though a log showed each group merged once and no merge given up. We take that for the cost of eight merges on four cores, but did not show it.

**A merge of 256 windows is small.** These are single merges of windows with small payloads, on a busy machine, with two helpers.

| Events | Live heap, MB | Scratch files, MB | Room claimed for those, MB | Merge and check, s |
| --- | --- | --- | --- | --- |
| 16 million | 61 | 1 | 40 | 14 and 1.9 |
| 64 million | 77 | 5 | 162 | 55 and 6.6 |
| 16 million with subjects | 94 | 118 | 206 | 25 and 3.5 |

By that slope, the 295 million events of default windows need about 160 MB. Each merge holds 256 files open, and a node has at most two such merges and two such copies for a set. None has run at its full 28 GB.

The model in `plan/merges_test.go` has the costs above, and stale lists. In it the followers keep up with 1.2 million events/s without the leader, and the backlog is level within a minute of a server's return after 45 s.
It has no network and no sealing, so it tests the rules and predicts no rate.

## Wrong guesses and failures

- **We first let every group at work put off the hurry.** With eight slots, merges then rested until over ten groups were due, and three goroutines on each follower were asleep beside idle cores. Four merges that each take a quarter of the disk spare it nothing.
- **An old pause of 10 ms for each write,** meant for a set that hardly seals, was in force all the time from 800,000 events/s on. It held each merge to 25 MB/s.
- **Overlapping calls gave up their job's lock,** by which a node that has left its set waits for merges before an erasure removes its runs. We found that by reading, before any release. `pauseUpkeep` now waits for them.
- Tiny groups first had slots for copies beside those for merges. That doubled the pace on which the simulation's story of the brake rests, and it failed. Such groups cost the same either way, so they share four slots as before.
- The model's first groups had one part, so every node "copied" them and all looked well. A test that the leader does merge showed that.

## What is left

- While the cluster is at version 7, a follower does not hear that the leader's uploads fail. If only writes fail, and overdue runs already take half of the room, doors may stay slowed for up to 35 minutes.
- **The leader's link bounded the rate** in the last run. [Two later changes](the-leaders-link.md) take windows and feeds off it.
- [A node that is too slow to copy](bugs/node-that-cannot-merge-piles-up-runs.md) still piles up runs.
