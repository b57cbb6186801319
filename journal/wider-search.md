# Searching where two features meet

## Problem

Release 3835a9c had been through 35,448 runs of [the whole-node simulation](whole-node-simulation.md), and still lost confirmed events. The search had found one of the fourteen faults
in the table below, the slow door, in one run. The question was why, and the answer was seldom that the search had been too short.

| Why it missed a fault | What it has now |
| --- | --- |
| Every fault ended within 5 s, and progress was demanded only afterward. So a cluster that waited for a fault to end looked like one that worked around it | A **hardship** is one fault that stays until the cluster has shown that it works: a hung disk, a dead node, a slow node, a slow door, a full set, or a worker with no TCP while the doors restart |
| A clock's backward step was undone, with a comment that timers would wait otherwise. That comment described the bug | The step stays |
| While a retention rule was set, any deletion passed | The ledger works out what would not fit under a size limit, and how old an event can be at most |
| A loss showed only if every copy went | A run may leave a sound disk only once another file there covers it |
| Reads of a disk took no time, so no merge fell inside a sweep, a replay or a backup | In half of the runs they take up to 1 or 10 ms. Backups are taken slowly, or from a server that is paused |
| Runs were merged by twos to fours, so few were rewritten as they were sealed | A quarter of the runs merge by 16, an operator trims most streams at once, and all nodes restart at the end |
| The operator trusted `verify`, and never the status | One operator empties each disk of a set as soon as the status is healthy. No status is healthy while a member has been down since before the question |
| Nobody adopted streams, grew a pool, lost an object, or used a restored cluster for long | They do. Every run ends with a backup, and every backup is checked for holes |

## What it finds

Each figure is the lowest seed that failed in one search from seed 1, so it is also how many seeds that search needed. No story was written for any of these.
The first column of figures is from release 3835a9c itself. There, the faults that had been found were left out of the next search, since they ended runs early.
The second is from the fixed product with one patch of `scripts/bugs`. Seeds change their meaning as the setup grows, so the two columns do not match.

| Fault | 3835a9c | Patch | Seed | Seen as |
| --- | --- | --- | --- | --- |
| A restart deletes sealed runs | 127 | `sealed-run-deleted` | 16 | A run left a sound disk |
| An adopted pool grows | 2 | `added-block-ends-token` | not in 30 | No backup could be taken. A second fix makes this patch harmless by itself |
| Size retention counts bytes twice | not in 300 | `sweep-counts-twice` | 288 | An event that fitted was deleted |
| An age limit trims a moved stream early | not in 300 | `sweep-trims-unseen` | 30 | An event of 4.3 s was deleted under a limit of 5 s |
| A backup has a hole | not in 300 | `export-drops-trim` | 494 | The backup lacked 8 events |
| Restored runs overlap | not in 300 | `restored-runs-overlap` | 1 | The restored cluster could not merge |
| A hung disk stops a set | 45 | `stuck-callee-pulses` | 103 | No backup could be taken |
| A slow door starves | 210 | `slow-door-starves` | 3 | Its appends never ended |
| A backward step freezes sleeps | not tried | `step-back-freezes-sleeps` | 316 | No leader was elected |
| A stale "healthy" | 22 | `stale-healthy` | 8 | A node was down. On the release, seed 63 went on to lose a confirmed bundle |
| A lost object | 39 | `lost-object-unsurveyed` | 20 | Never healthy after `accept-loss` |
| A set counts as removed too early | not tried | `removal-ends-on-majority` | 27 | A server had none of its runs |
| Passes die with the doors | 29 | `passes-forgotten` | 85 | The lease was lost |
| A full set stops a group | 31 | `share-saves-in-its-set` | 31 | The group stood still |

It cannot reach what only the command line prints, S3's listing of uploads, or an archive that is not mounted.

Two first attempts found nothing in 330 seeds. A slow door beside the ordinary load got through sooner or later, in a pause of the other writers, so a steady writer now runs beside it.
And a disk that hung a few changes after its next run was nearly always hung before it had offered that run. It now hangs at a chosen kind of access to a chosen folder, which can be the peer's first read.

The two faults of retention took three attempts. Exact limits alone found neither in 1,000 and 1,500 seeds. Nor did streams that move from set to set all the time, in 1,500 and 2,500.
Counting showed that 28 of 93 sweeps did begin again, so the fault was there and unseen: on a busy stream, new events made up for the ones deleted early within a moment.
With two quiet streams, and a rule on every prefix for most of the run, both fell at once.

## New bugs

| Bug | Seen as | Fix |
| --- | --- | --- |
| With every entry compacted, the log dropped its old segment although the first write to the new one had failed. That was the only record of the term and the vote. 3835a9c has this too | A lone server, with a full disk during an erasure, had "lost writes" after a restart and stayed down. This may be the release's "the cluster stayed down", whose stories were not kept | b4f1afe keeps the segment with the last write |
| A survey for `accept-loss` that took over 4 s outlasted the client's patience with its door. The answer went to the old connection, the copy was refused as late, and the client began again. 3835a9c has this too | `FindLoss` never returned | 557a3b0: the leader gives every copy the first one's answer. A longer patience for this call would have hidden a dead door for as long |
| A server that started on a full disk never saved its secret for passes | A worker with no TCP lost its lease at the next restart | 3096c1d tries again |
| A share's page size was rounded down, so a consumer that needed more than a sixth of the lease for any page stayed at one event | A group that had been moved to the start never caught up | 2eeea9e, see [page-sizes](page-sizes.md) |
| Only the leading node put a lost object back, and it might already have dropped its copy | The others could never archive again | dcd6bb9 |
| A call that was hung up on was repeated for as long as there was an idle connection, and the leader's polls kept bringing those. A node whose disk hangs hangs up after 2 s | A backup that had turned to that node never left it, in 3 of 42 runs of that seed, and in none of 60 after the fix | The second try dials, and there is no third |
| A census was decided only when a report came. If the last voter that it waited for was removed meanwhile, none ever did. 3835a9c has this too | The only voter stayed unsure after a power cut. This too may be the release's "the cluster stayed down" | A round that waits for nobody is begun again |
| Tiny runs were merged or copied one group at a time | Under a flood, a node stayed "behind with merging" | 4812056 takes four at once |

## Checks that were wrong

Each of these demanded something in a case that the manual excludes, or while a fault still had effect.

| Check | What it overlooked | Now |
| --- | --- | --- |
| With no fault, no node "is copying" | A cut of 21 ms holds a packet for up to 2.2 s, as TCP would, so a node rightly lacked a bundle | It waits for held packets first (bef3261). It does not wait for connections that a power cut has left silent |
| An erasure leaves no trimmed event | An HTTP append that was 8 s late arrived after the erasure. That was taken for an event that a client sends again, but it was [a bug](bugs/paused-door-writes-erased-bytes-again.md) | The same wait (7df2cfa) hid it, and has been taken out |
| A worker that stops hands its shards on | The operator had turned its door off 0.7 s before, after the faults had ended. A worker that reaches nobody for a lease gives up, as documented. This may be the release's three such failures | Every worker must first append after the last command (84f58ff) |
| After every log goes back, the cluster serves what the old logs have | The copies could hold a deposed leader's entries, which the true history had replaced, and whose bundles had rightly been dropped. That is a loss, and the nodes said so. This may be the release's four such failures | A copy counts only if its term went on to commit another entry, and is otherwise taken again. That seed had failed 13 runs of 58, and then passed 24 |
| The cluster is healthy under load | Windows of 4 KiB are cut up to 60 times a second, which disks with syncs of 20 ms cannot merge, and merging [slows no appends](braking-for-a-set.md). 6 of 3,000 seeds said so | With those windows or a flood, that one reason is allowed while the load lasts. Every run must now be wholly healthy after the load |
| No run leaves a sound disk | After a cancelled removal, an erasure rightly takes away the servers' copies of the sets that the cancelled set holds, as well as of that set | Those folders are excepted too |
| A client outlives a wrong address | Two such faults in a row led the only server's address to a stranger for over 5 s, after which a client gives up, as documented | Only nodes are led to the stranger from a lone server's address |
| The cluster is healthy | A status that had been asked for earlier could answer | It must have been asked for since, which is stricter |
| A run ends within 5 minutes of real time | A busy machine | Virtual time must move within 2 minutes, and the run end within 30 |

Reads that take time were too much in three places: under the flood of 64 MiB, in reading a whole history back, and for a verification that had only 3 s.
Each was still moving when it failed. The first two now have disks that read at once, and the third has 75 s once the faults have ended.

## What failed in the first long searches

Of 5,726 runs between ed453f5 and 73ac856, 7 failed: one for the census, three for the cancelled removal, and three that are still open.
None lost an event or gave a wrong answer. At 685da56, 429 runs that change the servers passed, and a general search met the first case below once more. These checks were left as they are.

| Failure | Seeds | Likely cause, inferred from the stacks |
| --- | --- | --- |
| With no fault, the status says that a server is copying | 21900659, 22300246 | Copies of tiny runs queue for the catalog, which syncs its folder for one at a time. So the status is true |
| The same | 22100075 | A copy waited on a connection that a power cut had left silent, which takes up to 2 s to find out |
| `accept-loss` does not end in 75 s | 22200552 | It was still reading hundreds of tiny archived runs, on one node after another, from slow disks |

All three were fixed later, and the first had another cause: see [copying-and-cancelling](copying-and-cancelling.md).

Of the planted bugs of [the first search](whole-node-simulation.md#planted-bugs), 14 were tried again, and 13 were found by seed 30. `half-replayed` was not found in 100 seeds, and its unit test remains.

## The simulation of the pure cores is gone

| Option | For | Against |
| --- | --- | --- |
| Keep it | A seed replayed exactly, and cost 70 ms | 3,300 lines of stand-ins for the door, the replica and the storage node, which every change to those had to follow. It could not have found any fault above |
| **Delete it** (d838bb1) | One simulation of the system | A failure must be found again by repeats. In the cases above that took 1 to 21 runs, and the story alone was enough for the rest |

Its ten stories are now in `nodesim/story_test.go`, on whole nodes, and in the tests of `consensus`. That package keeps its own small world, which replays exactly and holds some 80 scripted cases.
These planted bugs were the old simulation's:

| Caught by | Bugs |
| --- | --- |
| The search, at this seed | `cursor-apart` 1, `cursor-left-behind` 1, `retry-stored-twice` 1, `no-sync` 4, `no-fence-check` 8, `recovery-of-most` 11, `any-window` 18 |
| A story, with no search tried | `old-receipt`, `no-drift-margin`, `count-from-reply`, `read-without-majority` |
| A story, and not by 100 to 150 seeds | `confirm-before-sync`, `old-disk-votes`, `unsure-votes` |
| Only a unit test, and not by 150 seeds | `change-not-joint` |

The last two rows are the price: the old search found `old-disk-votes`, `unsure-votes` and `change-not-joint` within its 400 seeds. [Chains of faults](planted-bugs.md#chains-of-faults) have since brought them back.
One ported story found a fault at once: a leader's power cut counted as a needless election, and slowed the next failover (e6d1268).

## Cost

`perf` works where Go's profiler does not, since it needs no goroutine. The profile is flat, and the scheduler takes 6% of it. Three things stood out: `fmt.Sscanf` on the names of runs
(5 to 10%, in the product), a regular expression in the search for erased events (6%), and collecting garbage (5 to 13%). The first two are gone, and the heap may now grow by 64 MiB between collections.
One seed in forty is a flood, which costs as much as 10 to 100 others, most of it in the planner's passes over thousands of tiny runs.

The 120 fixed seeds and the stories cover these shares of the statements. The seeds take 80 to 110 s on six cores of a busy machine.

| door | replica | consensus | storage | plan | window | run | bundlelog | catalog | archive | sets | transport | wal | state | holder | client | backup | server | web |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 86 | 93 | 91 | 91 | 99 | 90 | 89 | 93 | 87 | 42 | 96 | 92 | 87 | 87 | 94 | 80 | 52 | 73 | 39 |

## The last rounds

At 551acfa, 2 of 3,941 runs failed, and one more in a round that was cut short. Seed 22800018 was the false "is copying", and 22500575 an `accept-loss` that did not end.
Seed 22400837 reported a trimmed event in `spare/1` after an erasure. That was [probably the check's mistake, but looking for it found four real leaks](erasure.md#a-trimmed-event-in-a-spare-file).

Searches on many machines then found these.

| Seed | Seen as | Cause | Fix |
| --- | --- | --- | --- |
| 40400284 | Two sound voters elected nobody for 75 s | They split every vote, since both had the first turn and equal timeouts | [A random wait](elections.md#bugs-found) after a failed election |
| 40900198 | A worker gave up, as if its cluster had been replaced | Two of three addresses had led to a stranger for about a second together. They then hung and the worker was paused, and those old answers counted until 5 s had passed | An address counts only once an attempt that began 5 s after its first such answer has had one too |
| 50501032 | A worker with no TCP lost its lease | Slow answers had spaced its datagrams so far apart that chance could take them all | [They come closer](renewal-path.md#choices-within-it) as the session's end nears |
| 71100437 | Under a flood, a lease of 1 s was suspended although no server had a fault | The renewal waited behind the client's own appends, and that delay spaced out the datagrams too | [Not with a large flight](renewal-path.md#choices-within-it). Seed 80700793 was the same: 130 short replays had 49 suspensions and one failure before the fix, and 89 had neither after it |
| 100500582 | A slow leader never handed over | Its delay began in a burst of load, and was learned as the cost of leading | [The allowance shrinks with the load](slow-servers.md#handovers-must-not-feed-on-themselves) |
| 111400655 | The same, under a load that was always light | A few more appends passed for a surge | A light load excuses no delay |
| 40600328, 41000265 | The status stayed degraded | Two retries of an archived object raced | [copying-and-cancelling](copying-and-cancelling.md) |
| 80800782 | A set never sealed again | A deposed leader's late list of members | The same entry |
| 71, 70300199, 70800274 | A feed gave events after their trim was confirmed | Pages were fetched ahead | [An early page is confirmed first](readers-between-machines.md) |
| 100600329, 131300315 and two more | A slow backup was listed as damaged, or not at all | A prune overtook it | [incremental-backups](incremental-backups.md) |
| 130600519 | **A committed append was lost** | After a failed sync and a restart, the bundle log took cached bytes for synced. 3835a9c has this too | [It writes them again](storage-node.md) |
| 130800888 | An erased event came back in the archive | A power cut undid a removal that nobody had synced. 3835a9c has this too | [erasure](erasure.md) |
| 130100036, 140201076 and three more | "Healthy" with a server down | The door and the leader each left that server to the other | [fresh-reports](fresh-reports.md) |

Most of these came once in 20,000 to 100,000 runs, and several passed hundreds of replays, so their causes are inferred from the stories. Each has a test that fails without its fix.

| Commit | Runs | Failed |
| --- | --- | --- |
| 8c0eb19 | 17,700 | 7 |
| 53fd70a | 26,655, in 30 core-hours | 0 |
| 75d04a3 | about 22,000 | 7 |
| f7eeb34 | 22,143 | 3 |

**So one clean hour proves little.** The round at 53fd70a was clean, although the lost append and the erased event were both there to be found.

## What still fails

**Seeds 4300072, 4300083, 5300187 and 5300245 suspended a lease of 1 s,** with 80 ms between zones. They were [traced later](renewals-behind-large-appends.md). **Seed 345 fell behind with merging** in one run of 17.
That is not explained. [The check of release 0.5.0](checking-a-release.md#the-simulation) has what we know. The two failures below are fixed.

**Seed 131500484 failed about one replay in three,** until readers [gave up their turns while they wait for the disk](bugs/a-read-of-the-disk-holds-the-readers-turn.md).
Our first guess, that pages had been sized down to one event, was wrong: they held 951 and 3,527.

**Seed 900263 failed once in a search of 330 runs at f1c3830:** an erasure waited for an operator. A power cut came between a run's rewrite and the removal of the old file, and the new file was then damaged.
The node could not tell that the old run had been replaced, and moved it to `abandoned`, which holds up erasures. An erasure [now deletes such a run](bugs/erasure-waits-for-a-run-that-was-replaced.md) once the repaired one shows its end.

## Seed 9242081

With 80 ms between zones it failed 3 runs of 8, each with a lease of 1 s that was suspended and not lost. We traced one. The operator handed the leadership over at 12.45 s, the new leader was elected at 13.13 s, and the lease was found suspended at 13.72 s.
That is the known issue of a lease that is only a few round trips long, which `TestKnownBugALeaseOfAFewRoundTripsIsSuspended` shows. The stories of the other two runs had been overwritten.

## New seeds for 0.8.0

Of 489 runs at 0, 30 and 80 ms between zones, three failed.

| Seed | Seen as | What we found |
| --- | --- | --- |
| 32010018 | A node with a full disk took a merged run away, with no other copy | It repeats in about one run of four. In a repeat that listed the folder, the run's two parts were there, with the same digests, so no event was lost. In the first run the node was replacing runs that did not verify, as runs that it has punched do not, by a peer's copies. `checkKept` allows parts only in place of an index, so it is too strict here. It is not changed |
| 32010121 | The archive was not put back from a copy within 45 s | The move took 17 s, and nodes were still recovering in the last seconds. We saw no deadlock, and did not see the end |
| 32030023 | A lease was suspended with 80 ms between zones | It has the message of seed 9242081, and was not traced |
