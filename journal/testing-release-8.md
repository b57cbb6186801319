# What independent tests found in the fixes for 0.8.0

Each group of fixes for the faults of 0.7.0 went to a test that was independent of its author, on the real programs. So did most fixes for what those tests found.
Each find has a file in [bugs](bugs), or a row in the README's known issues.

## Release 0.7.0 itself

| Part | Finds |
| --- | --- |
| The core under partitions and an upgrade with power cuts, with a record of 1.67 million events and about 550 faults | None |
| Java, Python and TypeScript through recoveries, restores and refusals | A hang and a smaller fault |
| Backups with SeaweedFS, evicted indexes and sets of five | Three ways for a backup to fail |

## The fixes

| Fixes | Finds at the first reading | At the second |
| --- | --- | --- |
| The export | 6 | None |
| The archive and restores | 3 | 3 |
| Retention and seeks | 6 | 3 |
| Old disks | 7 | 1, and a known case was shown |
| Clients and producers | 4 | 2 |
| Certificates, and release 0.7.1 | 4 | Read only |
| Revoked nodes | 2 | Not tried |
| Work while the archive is down | 1 | Not tried |

Every group of fixes had a fault that its own tests and scripts had passed, and many were new with the fix. Three kinds came again and again.

- **Advice is code.** An error that says "remove that rule", "discard what you have read" or "seek to N" was followed to the letter, and lost events. A test should paste the advice.
- **A change of behaviour needs a version too.** A server that tells a corrected time changes no message's form, and still cut off the nodes of the earlier release.
- **A fix on three small nodes says nothing of the second set or of millions of shards.** The guard of a rule crashed servers that had a storage set, and a note for each stream held up appends at full size.

## The work on speed and limits

| Changes | Finds | What held |
| --- | --- | --- |
| Merging and archiving | Four stalls. Three came with the followers' uploads, which were [taken out again](into-the-archive.md) | Eleven checked loads with about 4 million events, through upgrades, kills, damage, erasures and moves. Ten had small windows, all used a mock of S3, and one ran after that design had gone |
| The later fixes of losses | An outage after an upgrade from 0.5.0, an erasure that waited in silence, and a rule that ended a wait in two steps. Two changed tests were weaker | Lost objects were saved from a node that had been away, and 1,665 retries without a mark succeeded |
| Pacing, and readers in the archive | A worker that stayed slow at a farther gateway, and a feed that waited for a hung request. Four changed tests were weaker | No event was wrong, missing or out of order. Only Go clients were run |
| The leader's link, and the brake for a slow archive | Two smaller faults of the brake | Five checked loads with 2.1 million events, of which four had small windows |

The fixes for these finds were checked by their scripts, and only that for 0.5.0 by a further independent test.

## The work at the limits

| Part | Finds | What held |
| --- | --- | --- |
| A record of clients in all four languages, through recoveries, restores, floods, partitions and upgrades | None | 24 checked runs with 4.0 million events. Two runs' lagging readers were not traced |
| Backups, moves and upgrades with real S3 stores, sets of five and over 1,000 objects | A loss, [by a closed connection](bugs/closed-connection-passes-for-a-damaged-object.md) | Four runs with about 71,000 events |
| The fixes that nobody had tried, and workers' states beside losses and restores | Three losses and two stalls | Three upgrades with false clocks, and nine restores |
| The fixes of those losses, of last copies and of producers | Three rare losses, a wrong answer and a stall. All but the stall were cases that a fix had left out | Producers of 0.7.0 through the upgrade and failovers, and about 10,000 calls of `Publish` |
| The fixes for leases and load | Three faults of the excuses, and two regressions that their fixes had not ended | No overlap among 600 Go workers. The other three clients were not run |
| The last fixes | A loss, whose cause was [taken out again](bugs/founder-that-only-copied-seems-to-have-lost-its-record.md), and a slower catch-up from a very slow bucket | Listings of losses across a paused leader. The fix of [a notice's door](bugs/notice-is-credited-to-the-wrong-door.md) was not tried |

**A restore is an upgrade too.** It raises the version by its own path, and two fixes that took effect at `upgrade finish` had missed it.

The scripts of earlier finds were also run again, on commits from before most of this work: 261 from the lists of open bugs, and 198 of bugs that earlier releases had fixed.

| Outcome | Scripts |
| --- | --- |
| Passed | 449. Some needed a package or a mended set-up first, one passed on a second run, and five roll from 0.6.0 and so ran on 0.7.1 |
| Showed a known issue | 5, of which the crowd with one gateway for UDP has since been fixed |
| Gave no verdict | 5. Three roll from releases that 0.8.0 does not follow, one needs QEMU, and one idle cores |

## Leads that were followed

| Lead | Outcome |
| --- | --- |
| A node takes an old run's name though only the copy of its index is left, and drops a last copy | Real, and [fixed](bugs/lagging-server-drops-the-last-copy-with-its-log.md). That also removed the check which could hold up a replacement beside a lost object |
| A narrower rule need not name the groups that a wider one waits for | Real, and [fixed](bugs/narrower-rule-ends-a-wait-without-force.md) |
| After an accepted loss, feeds report events that they had already delivered | Real, and [fixed](bugs/feed-is-told-of-lost-events-that-it-has-had.md) for a feed that has had all of a stream |
| A vouch passes without `--above` once the marks on the votes have been cleared | Not real any more. Two servers came back from images beside a paused leader, on real processes. Their marks stayed, and all five vouches were refused, during the inquiry and after a restart |
| A leftover `--new-folder` takes a bare mount point while its group has no saved position | Only in the moment between the first start's claim and its first page. A share saves a position even if there is no event, as `TestNewFolderIsSpentBeforeTheFirstEvent` shows |
| When an earlier backup undoes a trim, readers that began after the trim stay without those events | It shows, and is no fault: such a position is past the events, which it never had a claim to. The steps of a restore now say so |
| A leader of 0.7.0 beside nodes of 0.7.1 does not check the snapshots at `upgrade finish` | True by reading, and not tried. Both programs are released, and 0.8.0 does not serve at version 6, so the changelog says that all servers need 0.7.1 |
| A partition that hides the new server lets `member replace` pass its check of the zones | True by reading, and left. A server that has yet to start looks the same, the manual says that it counts as a zone of its own, and the status names the zone later. It costs no event |
| After a mere restart, `set accept-loss` left a gap for a damaged block, and a node set a file aside | Reproduced, and no fault. The gap comes without the restart too: all three nodes had read the object whole and given up their bundles before it was damaged. A restart found those bundles again in a file that was kept for reuse, and took them for last copies. In two runs that file also had their verdicts, which saved the event by chance. A node now [remembers what it has given up](bugs/returning-node-misses-damage-in-an-old-object.md), so a restart changes nothing |
| Nodes logged that a bundle was missing and no peer gave a copy, which passed by itself | By reading, no fault. Both runs had peers that free a window's bundles as soon as it is sealed, for a full disk or an erasure. A node that lags can ask for one before it hears of the seal, and then copies the run. Their checkers found every event |
| A mount point that 0.7 has marked passes for backups once its stray backup is deleted | True by reading. It then has the same files as the right folder of a timer whose backups are moved away, so only [`/etc/fstab`](bugs/backup-under-an-unmounted-share-succeeds.md) can tell them apart |

## Leads that nobody has followed

All come from reading, unless they say otherwise.

- A node whose clock has stepped past its peers' certificates, but not past its own, may not rejoin after a partition.
- A server that has moved refuses to start if its record's path is no longer a mount point.
- The searches of `comparesave.go` and `kept.go` still go into the archive.
- If its only door is full, a Python worker keeps its shard and stores nothing, and a TypeScript consumer gets no page (seen once).
- TypeScript workers of both releases sometimes lose leases of 2 to 5 s after an outage of the network (seen).
- With 16 million shards and one restore, an append waited 135 ms during a backup (seen once, on a busy machine). A test of five recoveries in a row once timed out after a vouch. Neither was traced.
- A stopped group that had caught up had 2 of 20 resizes fail (seen, and not traced).
- A wrong step of the clocks from before `upgrade finish` counts at once at the finish.
- `clock.WithTimeout` counts on a clock that can freeze for most of its callers.
- An erasure may wait for a damaged object that was never committed and that nothing supersedes.
- Under faults, nodes logged that a run or an object was missing, which passed by itself (seen, and not traced).
- A group of 1,024 shares read the archive in 52 s, against 45 s on 0.7.0 (seen, on shared cores).
- Nothing spreads a group's feeds between followers, so all of them can end up at one that is busy (seen once).
- A lagging node reports nothing until it has adopted every object, which kept an old failure in the status for four minutes with 1,292 objects (seen once, on a starved store).
- On servers with 256 MiB, one client's 30,000 waiting reads delayed another's events by up to 11 s (seen once).
- The status names no block that has stopped at a gap, unless an age limit waits for it. A quiet worker never replaces a lost snapshot.
- A Python or TypeScript producer that a recovery stops gets a conflict with no outcome, where Go says that it is unknown (seen).
- At version 7, `set accept-loss` gives up events that it could save after `upgrade finish`, and its listing does not say so (seen).
