# Checking the tests that were replaced

## Problem

Moving events out of the Raft log removed the old store with its tests, and changed others. A test that is rewritten by whoever changed the code can lose
its point unnoticed. So every test that lost a line or its name was read against its earlier form, in an independent review.

## Found

| Test | What it had lost | Now |
| --- | --- | --- |
| Repeats that cannot be compared | Its bound on lingering reads. **The system had lost it too:** a comparison outlived its caller, and could fill the room that a door keeps for sessions | A comparison counts as its connection's read, and is withdrawn with its caller |
| Runs past the end of the log | The case of a run without cuts. **The system had lost it too** | See [abandoned-runs.md](replaced/abandoned-runs.md#with-storage-sets) |
| The feed's missed events, lag, start from now and foreign positions; seeking; followers | Everything | Written again against a replica behind its door. The code passed |
| Even and fixed shares; a damaged copy or merge; runs that depend on the log alone; a lone node's full disk | Everything | Written again against a storage node. The code passed |
| The planner's replay | 14 of its 20 seeds | Restored |
| Removing a set in the whole-node simulation | It took any refusal and tried again | It takes only a refusal for want of room |
| The simulation's search for erased events | It never knew the shards of blocks | It does |

## Left as they are

- A node's error for a trimmed event gives only a lower bound on the first kept number, since a node has no state. The server replaces it, and clients get the exact number.
- The tests of terms and marker files, of spreading entries, and of dialling that is shared in a process went with their mechanisms.
- A client resends an append later than it did, and only once the door has said that it holds none. The test follows that design, and another covers the door that does hold them.

## A fault in one of the new tests

The test of the feed's lag failed once on a busy machine. Its helper asked for a cut at every poll, so sixteen runs could pile up and be merged, and a feed inside a merged
run has reached only the time of that run's start. Forcing five cuts a round gave the same failure. The old test had turned merging off. The helper now cuts once, and the bounds are unchanged.

## A second check

This covers every test, scenario and check that lost or changed a line after 8c0eb19, and some earlier changes that nobody else had read. Those that only follow a move or a new name are not listed.

### Weaker, and now tightened

| Change | What it had lost | Now |
| --- | --- | --- |
| The simulation's disks read at once after the load (43ad78d) | Only reading the history back needed that. The last erasure came after the switch too, so no merge or copy could overlap its reads | The switch follows the erasure |
| The simulation's disks read at once in a flood (c4ec2c9) | Slow reads under a flood | They are back, now that merging slows appends. 60 such seeds passed, and so did the fixed set. The slowest took 7 minutes on one core |
| The narrowing of a prefix (7bb95af) | Real names in a real state, and the ranges that a server keeps for each prefix | A second test has both again |
| The ceiling in `TestCreditFallsWithABacklogAndThenDoubles` (59a3292) | Each step was still exact, and the lower ceiling is the design's. But nothing showed that credit ever returns in full | It must, once the other connections have gone |
| The door's harness lets time pass with no beat (2d02515) | Nothing in the package showed that a beat leads to the work of each second | One test drops a client through the door's own beat |

### Weaker, and left so

| Change | What it has lost | Why it stays |
| --- | --- | --- |
| The audit's `unequal-copies` (623918c) | Its paused node is restarted and not resumed, which avoids [a false "ready"](second-close-reading.md#what-is-left) | It is stricter for its own purpose: it now fills a window, and the earlier form passed on the release that had the bug |
| The lab's machines wake less often, and have one thread on a crowded host (25727b8, bdee2e4) | The events and the limits are the same, and waits still count from when an event was due. But with more than two machines for each core, the doors get up to four times fewer packets | It is a lighter load there, so figures from before and after must not be compared |
| `live-group` has three sets in place of one (dc749d5) | The load on each set | It measures speed, and has no fault |

### As strict as before, or stricter

| Change | Verdict |
| --- | --- |
| Health under every load (3d26e56) | Stricter. It only removes an allowance |
| The audit's `keys` (55c95f6) | Stricter. The same questions are asked, with a key that every server knew to be revoked, which is what the manual promises for stale reads. Revokes during the faults are new |
| The audit's `cancel-replace` (4b2cee0, ed890e8) | Stricter. The cancel now comes before the copy ends, and a calm one must keep the old node |
| The audit's backups and feeds (ed890e8, 0265bfa) | One of the single files became a chain, with the same checks of damage. A feed that is never interrupted still fails its check |
| The story `prefixes.txt` (d9e7c0c) | Stricter. The old answer is still demanded once the rule has been set again, and the other changed line is a log index |
| The two stories of 798f04a | As strict as those of the deleted simulation for every answer, lease and time limit. That the deposed leader refuses reads, and does not merely give none, is now left to `consensus` |
| 75 s for a verification (c4ec2c9) | As strict. It is the limit of one try by the observer. The cluster still has 75 s in all to be healthy |
| The watch on virtual time | As strict. Every limit in virtual time is unchanged, and a run that spins is stopped sooner |
| A run is known by its footer (3f12082) | Stricter. Spare files are now decompressed |
| Chains of faults, and backups in the simulation (a8767bd, 0bf221b, 2a8050b) | Stricter. They add faults, and a removed rule may delete nothing more |
| The lab's generator (bd80213, 07cf2df) | Stricter. It offers due events sooner |
| A block's holder that rests (dddd3bd), and readers in several processes (c1abad6) | As strict. Each unanswered batch and each unfinished stream still counts |
| The harness of `pacing_test.go` (4b5207c) | As strict. No expectation changed, and one case is new |
| The door's flood test, in two parts (2d02515) | As strict. The bundler's part has the same bounds on what is left |
| The door's rollback test (2d02515) | Stricter. It asks where a shard's appends go, and not only how many queues there are |
| The test of a server's own node and its ledger (f7688fe) | As strict. It counts the updates that arrive, in place of those that wait |
| Readers that wait for a place (f7688fe) | As strict. It asks the same two questions of the same code, and avoids the node through the real call |
| The hung follower (667e2ab) | Stricter. The server must also not be serving |
| The windows that a node keeps (c058b59) | It follows the new bound, and its counts are still exact |
| Rolling upgrades (b3b6eca, 3523a8b, 81fcacf) | As strict. An entry of an unknown kind or version must now stop a server, in `version_test.go`. A node may exit only for a version that was raised, and must name the right release. Storage nodes and gateways that fail now fail the run. One case went with its code: the words in which a node of 59b2783 is refused |

The audit's damage to a repository leaves out a prune's empty mark, which is no part of any backup (323992f). Whoever made this check also wrote that line.

## A third check

These tests were changed after a failure. The reader had written neither them nor the changes.

| Change | Verdict |
| --- | --- |
| The simulation merged small groups at once (1e6b5294) | Weaker, and it [hid a fault](bugs/burst-keeps-later-runs-from-merging.md). It is undone. The seed that had failed passed 4 runs of 4, and 110 other seeds with that setting passed |
| The stories spared the datagrams of appends (9fefd638) | Weaker, and it [hid a fault](bugs/bad-udp-holds-appends-for-seconds.md). It is undone, but for two stories that measure speed, whose appends never met loss. Four that must know where an append has been now run both ways |
| `crash-restart` lost its paused machine | The first bound was wrong. That machine had been silent for 2 s, and renewals are up to 3.3 s apart, so nothing could tell it from a sound one. Its shards then wait for it, as those that it had before do. `crash-beside-pause` has the same faults, and still allows 1 s from the moment that it wakes |
| `TestAFeedForgetsTheNamesOfAReplacedState` (3faa9030) | As strict. The same state is put in place, by the goroutine that owns it |
| `TestManyLostRuns…` (1f243ab0) | As strict. The wait makes the lost stretch longer, and no demand changed |
| `TestANodeRefusesADamagedCopy…` (a7dbdbef) | As strict. It had stopped the peers before the node claimed to have the open window. It now also demands that claim |
| `TestATrimFreesSpaceOnADiskThatHasNone` (51bf5598) | Weaker, because the product does less: punching a run that keeps events [could lose them](bugs/recovery-sets-a-punched-run-aside.md). The old input has a test of its own, which demands that the run stay sound. The stall is a known issue |

## A fourth check

This covers every change to a test or a scenario after 3faa9030, and two of the last table again. Those that are not listed only follow an interface, or add demands.

| Change | Verdict |
| --- | --- |
| `slow_net` keeps datagrams in order (9cd384b0) | Weaker, with reason: the fault is defined as a delay. But the shuffling had shown real waits, which are now a known issue, and which no scenario bounds. The simulation still reorders datagrams and checks the answers. The change was [later taken back](bad-paths.md) |
| `TestAppendsGatherOnlyWhileAnswersShowAQueue` | It follows the new rule. Its old demand now needs a queue of 200 ms and not 80, and a new one covers a short queue |
| `TestStarvedLeadersAreNotReplacedAgainAndAgain` | Stricter. A failover must be quick again after 10 s of calm, and not 2 minutes |
| `…PaceOfMerging`, `…ReadersAtADistance…` | As strict. They now state the setting that they had |
| `…BatchesInFlight…`, `…ClientsLeaveADoor…` | Stricter. The old runs keep their exact demands, and the looser ones are for added runs with loss |
| `vouchAtVersion3` | Stricter. Its servers now say how far they have applied, so a wrong majority can form |
| `TestANewPassSecretFollowsABar` (4419ef9f) | Stricter, but it demanded [a fault](bugs/bar-and-restart-end-a-lease-kept-by-datagrams.md). Whoever made this check then changed it |
| `cut.pml` counts a note as freed (80cec8f1) | Coarser. The model with a variable for the note is safe too, in 11 million states, and both reject `NO_NOTE` |
| `crash-restart` and `crash-beside-pause` | The earlier verdict stands. With a pause, the bound of 4 s also covers the shards that went to sound machines, which only the first scenario holds to 2 s |
| `TestATrimFreesSpaceOnADiskThatHasNone` | The earlier verdict stands |
| `…RenewsBesideItsAppends…` | It could not fail once only a crowd renewed that way. It now has a crowd |
| The rolling deploy, a client's dials, tiny events, and four scenarios without `by_count` | As strict or stricter |

## A fifth check

This covers every change to an existing test under `internal/` from 7cd8212f to d059fb8a. The reader had written none of them, and compared
their texts without running them. Those that are not listed only follow an interface, or add demands. The tests in `cmd/`, `clients/` and `examples/` were not checked.

### Weaker, and now tightened

| Change | What it had lost | Now |
| --- | --- | --- |
| The simulation lets a recovery stop a named producer (ebf00981) | Any vouch excused that conflict, even the routine ones that have no effect | A leader must have begun an epoch (643791ea). After that, a producer that was opened later is still excused too |
| The simulation's operator takes away the bundles that a refusal names | It never asked whether that node had left the set, so a wrong refusal would have passed | Naming a member fails the run (b147a9f7) |

### Narrower, and left to [the sixth check](#a-sixth-check)

| Change | What it has lost |
| --- | --- |
| `TestRunsKeepTheReleasedFormatUntilVersion5` went with the code for version 4 | It also let a node settle runs of both formats. The old clusters in `internal/server` still have earlier runs, but no test that was found demands a merge of the two formats |
| `TestNoNumberOfAProducerIsStoredTwiceOrSkipped` goes to version 6 after a third of its steps | The snapshot that it loads midway is no longer of version 5. It gains the change of version |
| Three of the simulation's reads give the mark `any` | Their checks are the same, but they would not notice a wrong refusal of a read with no mark. Its followers still give none |
| `TestStuckCallersHold…` follows a constant that rose from 64 to 128 MiB | Full pages may hold twice as much. The total is still 256 MiB |

### As strict as before, or stricter

| Change | Verdict |
| --- | --- |
| A dry run before `AcceptLoss`, in five files of `internal/server` and in the simulation | As strict. What may be lost is unchanged, and a second listing does not widen it |
| `TestANewLeaderGivesUpNothingThatItHasNotListed` | Stricter. It was an expected failure |
| `TestARestoreFitsTheRuns…` expects gaps | Stricter. The events before a hole must be kept |
| `TestAPathFromBeforeABarIsClosed` | It follows the new rule. The path closes after 5 s and not 2 minutes, no new one opens, and renewals must go on |
| `tellOfAHalt` and `TestServersThatGoBackPastARecovery…` take the records back too | As strict. The records would otherwise notice first, and the halt would go untested |
| The simulation vouches when the records ask for it, and a power cut crashes their drive | The checks after the vouch are the same, and the fault is harsher |
| `TestANodeThatHasSeenALostCommit…` shortens the leader's inquiry | As strict. There was no such wait before |
| `TestServerThatWasAway…` and `TestARecoveryRevivesNoKeyAndNoRule` | Stricter. A corrected vouch must drop the first one's keys |
| `TestAHaltedClusterStoresNoPublish…` codes its publish again, and two tests set `at_least_once` | As strict. They follow the new refusals, and count the same events |
| `TestNoPositionIsKeptForAPipeOrASocket`, and the feed in `TestSubjectsOverHTTP…` | As strict. The first demands a refusal where a position could be saved too early. The second keeps its demands |
| `TestADoorWorksOnALargePage…` counts two turns and not three | As strict. The count is still exact |
| The simulation names an outage key, some servers start with no record, and restores give or shorten their wait | As strict. They state settings that were defaults |
| `TestRollingUpgrade` and the tests of earlier data | As strict. They move up one version, and the latter keep every earlier one |
| `TestNothingIsPushedWhileADoorMayBeOfTheEarlierRelease` | It went with the code for version 4 |

## A sixth check

A second reader took the four narrowed tests of the fifth check, and the five that had been eased before release 0.5.0.

| Test | Now |
| --- | --- |
| Runs of two formats | `TestRunsOfTheEarlierFormatAreMergedWithNewOnes` rewrites a node's runs in format 2. It has the old test's demands, and also demands the merge |
| `TestNoNumberOfAProducerIsStoredTwiceOrSkipped` | It runs once as it did, at version 5, and once across the upgrade |
| The simulation's reads with the mark `any` | Two give no mark again, and may be refused only where the manual says so. The third starts past a fork, where a read with no mark is now refused by design |
| `TestStuckCallersHold…` | It states the manual's figures, and no longer follows the constants. It does not demand 64 MiB again, since [pages are counted for longer](bugs/burst-of-http-reads-takes-a-doors-memory.md) than they were |
| The distances in driftlab's read-back (da2314ce) | Restored. [The lab itself had been slow](zones-in-the-lab.md#the-read-back) |
| Seeds with a distance (b3d1e8aa) | The fixed set has 18 more seeds, at 2, 30 and 80 ms. The first 120 are unchanged |
| `TestTheLeadGoesHomeAndReturnsThere` (5eb91419) | It has its 3 s, its 15 s and its one election again, and [showed a fault](bugs/far-zones-elect-by-id-and-not-by-preference.md). It first lets the logs become equal, since Raft cannot elect a server with a shorter one. A new test bounds that case |
| The trial of the readers' cores (4396b837) | Restored unchanged, with its known issue. Five runs on busy cores gave 33 to 42%, so the one run with 87% is still not explained |
| The race stage (7ed3f669) | A package that does not end fails it |

## A seventh check

This covers every change to an existing test, model, trial or CI script from 6ec6f503 to ffffc8ec, and those in `cmd/`, `clients/`, `examples/` and `audit/` from 7cd8212f.
The reader had written none of them, and ran only those in doubt. Those that are not listed only follow an interface, or add demands. Deleted trials were not run again.

### Weaker, and now tightened

The reader wrote these, so they still need another's check.

| Change | What it had lost | Now |
| --- | --- | --- |
| `TestARecoveryHeedsTheRecordOfAServerWithNoData` kept the witnesses | They knew the lease too, so it passed when no record was read. It also failed 2 runs of 60, since it deleted a witness's copy, which can rightly mean an hour's wait | Only one record knows the lease. It fails if that is ignored, and passed 80 runs of 80 |
| `TestTheLatestOptionsOfEachVouch…` restarted no server | A restart could have brought a corrected option back | A second story restarts, and vouches again |
| The simulation's operator accepts "recovered since this command was given" | It did so even with no recovery | A leader must have begun an epoch |
| `TestAnErasureGetsPastADamagedObject…` used an empty object | The known bug's input: a real upload with a wrong byte, and all events trimmed | That has a test again. It needs five rounds and not four, and service time must pass, since the collector spares an object for a minute |
| The lone founder's test moved to loopback | All other addresses | It runs with both |
| `AwaitNoteOfDrop` in the examples took either mark | The wrong mark would have passed | Each test demands its own |

### Weaker, and left so

| Change | What it has lost | Why it stays |
| --- | --- | --- |
| `TestAFollowerWhoseLogFillsItsDisk…` went from 3 MiB and 150 events to 4 MiB and 140 after it had failed | A log with less room than one window | With the first figures it still hung in 2 runs of 28. [That stall](bugs/follower-with-less-room-than-one-write-stays-stuck.md) has since been fixed, and the test has its first figures again |
| Two stories of a deposed leader in `sources.json` (f2f448c2) | An outdated answer stopped no partition. Their old forms now fail | That answer looks like [a source that has used its numbers again](bugs/source-that-reuses-numbers-and-drops-them-is-resumed.md). The trial `one-outdated-answer-stops-a-quiet-partition` shows it, and [no check of the cursor can tell the two apart](clients-that-cannot-tell.md#an-outdated-answer-of-a-source) |
| The operators of the simulation and the audit state the longest lease | That overrides the wait which the servers work out, so no seed tries it | Without every witness it is now an hour. Two stories check the two cases |
| The audit's HTTP and gRPC readers give each page's mark | They would not notice a wrong refusal of a read with no mark | It [has been undone](bugs/audit-fails-after-any-vouch.md) |

### As strict as before, or stricter

| Change | Verdict |
| --- | --- |
| The read-back's distances, the seeds with a distance, and the trial of the readers' cores | Restored. As many streams are sampled, the first 120 seeds keep their settings, and the trial has its old text |
| The race stage | Stricter. Its limit rose from 3 to 10 minutes, but passing it used to fail nothing |
| `TestTheLeadGoesHomeAndReturnsThere` | It has its first bounds again, but pauses the zone 50 ms before the cut. The test with unequal logs allows 6 s where there were 10 |
| The other four tests of the sixth check | Its verdicts stand |
| `TestADoorThatIsCutFromSomeServers…` has a second gateway | As strict. Its times and demands are unchanged, and with one gateway the lead must now move |
| `TestClusterRecoversUnaided…`, `TestServerLeavesAnEpoch…` and `epoch.pml` | As strict. They follow the rule that a vouch lapses, and the counts of epochs are still exact |
| Operators name the former nodes as gone | As strict. What may be lost is unchanged, and two new tests demand the refusal |
| The tests of a retired pool, and of an absent server's vouch and record | Stricter. Three were expected failures |
| The trials of a bare cursor and of a silent gateway | They show what is left of each fault, and new tests cover the rest |
| `feed --position-file` writes to a file in its tests, and a feed asks for no early page | As strict. The old cases must now be refused, or cannot arise |
| The clocks of Java and TypeScript, and the outage keys | Stricter. A jump either way must suspend, and a key that is not named is refused |
| Two tests take the records back too, and the projector's test has an hour's patience | As strict. A new guard would otherwise act before the one that they test |

## The tests of the cursor's `*`

One story in `sources.json`, and `TestAWorkerNotesThatTheLastScanWentBeforeOlderOnes`, demanded that a worker go on after the last stored item was deleted before older ones.
That [skipped items](bugs/starred-cursor-skips-items-that-the-source-still-has.md), so both now demand a refusal. The second is now `TestAWorkerStopsIfTheLastScanWentBeforeOlderOnes`.
A second reader found them stricter on safety. The demand to go on is dropped, and that stall is a known issue.

## Pipes and passes

A second reader ran these. The first is stricter, and the second as strict.

| Change | Why |
| --- | --- |
| `TestAWriterThatIsKilledLeavesNoHalfLine` gives `--complete` with `printf short` | It had demanded that a short pipe's half line be stored. It now demands the refusal |
| `TestKnownBugARestartProlongsThePassesOfABarredNode` became two tests and a narrower expected failure | Its door was told nothing from which it could know the bar's age |

## The salvage of abandoned runs

A second reader found the first stricter on events, though it asks for them later, and the others as strict.

| Test | Change |
| --- | --- |
| `TestKnownBugARecoverySetsAllOfADamagedRunAside` | It looked for the run's parts right after the recovery. `TestARunThatReachesPastAForkLosesOnlyItsDamagedBlocks` demands every sound event, but after `set accept-loss` |
| The trial of a node that left before the upgrade | For its last run, the refusal had to speak of a former node, and not of node 13, whose id no state has. Its verdict was unchanged |
| `TestALossDuringAnUpgradeCanBeAcceptedWhileAMachineIsGone` | It demands the new refusal, and then gives `--gone 0`. What may be lost is unchanged |

## The tests of repeats that are not compared

`ACloseReportsRepeatsThatWereNotCompared`, `TestPublishCountsOnlyLinesThatAreStoredOrCompared`, `TestAPublishThatStopsEarlyCountsNoUncomparedLine` and their trial now have a header of 16 events in place of one.
The inbox [compares so many one by one](bugs/producer-that-stops-among-its-repeats-is-not-compared.md), so the shorter inputs no longer reach what they test. Their demands are the same, as a second reader confirmed.

## The full log, `verify` and the audit

| Change | A second reader's verdict |
| --- | --- |
| `TestAFollowerWhoseLogFillsItsDisk…` has 3 MiB and 150 events again | Restored. It passed 40 runs of 40 |
| The tests of `internal/server` repeat a `verify` that came before the first seal | As strict, and one check is new |
| [The audit follows version 6 through a recovery](bugs/audit-fails-after-any-vouch.md) | It had allowed `WRONG_CLUSTER` for every call, and now does only for a read with no mark. The rest is as strict |

## Missing objects

A second reader found this as strict.

| Change | Why |
| --- | --- |
| The fake stores of `TestReadsSurviveErrorsAndShortBodies` and `TestAnObjectThatADeleteMarkerCoversIsNotListed` answer `NoSuchKey` for a missing object | They had sent a bare 404, [which may be a proxy's](bugs/bare-404-passes-for-a-missing-object.md). The tests demand the same as before |

## The ids of lost keys

A second reader found this as strict, though the shared id no longer passes through a real gateway.

`TestAKeyThatAVouchHasLostGetsNoOtherKeysRights` had demanded that a new key get the lost key's id, which was [a fault](bugs/recovery-gives-an-outage-keys-id-to-another-key.md).
It now demands another id, and the same refusals. `TestALostKeyGetsNoRightsOfTheKeyThatHasItsID` keeps the case of a shared id, which version 5 still has.

## A halt in the simulation, and an archive that answers again

| Change | Why |
| --- | --- |
| After the servers' logs go back, the simulation reads its new event with the mark `any` if an epoch has `ForkIsGuess` | Seeds 8 and 53 had failed. They demanded that a read with no mark pass at the fork, which [can skip events](bugs/unmarked-read-skips-after-a-late-halt.md) if the halt had to guess that fork |
| `TestAPlaceThatStillGivesAnUnmovedObjectIsNotOutOfReach` | It had demanded that an uncommitted object hold nothing up, which lost events. Its case of a damaged object is now `TestADamagedObjectHoldsItsPlaceOnlyUntilItIsRewritten` |

A second reader found the second stricter, and an earlier form of the first **weaker**, since it gave `any` after every halt. The simulation now reads the servers' epochs.
Of the 20 seeds up to 400 that lose their logs, 17 halted. Seven of those had a guessed fork, among them seeds 8 and 53. In the other ten, the read with no mark passed.

## The end of a repair

`TestDamagedAndMissingRunsAreRepaired` failed once on a busy machine. Its wait and that of `TestAReadStartsARepair` were at first eased, to last until a read succeeded too.
That hid [a fault of the product](bugs/repaired-run-is-still-read-from-its-damaged-file.md), and has been undone.

## Fast clocks, forgotten addresses and marks of trims

A second reader found the second stricter. The first is stricter for a fast leader, but its band for a leader within the bound has grown from 1 s to 3.25 s. The third is slightly weaker, since those callers would not notice a plain trim that is wrongly refused. Other tests would.

| Change | Why |
| --- | --- |
| In `TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted`, a leader at the fast end of the drift bound must now be held to its followers' pace | It had demanded that such a leader's time count in full, which [deleted events early](bugs/fast-clock-still-deletes-a-fifth-early.md). The bound for a far faster leader is tighter too |
| `TestADamagedObjectHoldsItsPlaceOnlyUntilItIsRewritten` puts a stand-in in the object's place | It had only taken the object out of the ledger, which is [the fault](bugs/archive-forget-gives-up-a-damaged-uncommitted-object.md). It now demands a refusal for that |
| The simulation, the audit, driftlab and the tests that trim after a recovery give the mark `any` | [Such a trim needs a mark](bugs/trim-with-a-number-from-before-a-recovery-deletes-new-events.md). The Go client still tries without it first |

## The metrics of a removed server

`TestServerWithNoMajorityTrustsOnlyItsOutageKeys` had demanded that a removed server show its metrics to a revoked key, which was [a fault](bugs/removed-server-shows-its-status-to-a-revoked-key.md).
It now demands a refusal, and the metrics for the oldest admin key. The trial of that fault now pauses the server, since the case of a stopped one is fixed.

A second reader found it weaker: the new refusal came before the vouch's own check, so the test passed with that check taken out. `TestServerThatLosesItsMajorityTakesNoVouchFromASecondAdminKey` now reaches it, and fails without it.

## A reset of new connections

`TestASetDoesNotCountAsStoppedWhenNewConnectionsAreReset` failed once in ten runs, just after it was written. Its first reset is there to take the idle connections away, but came at a fixed time, at which it
could strike a handshake too. By the time of the failure, both [tries of one status](bugs/one-reset-makes-the-status-say-down.md) were then reset, after which "does not answer" is the intended verdict.
The first reset now waits for the gap between two statuses. **That is weaker,** in that no status meets two resets of new connections. The older test, whose one reset comes at a fixed time, is unchanged. A second reader agreed.
It still fails in 12 of 12 runs without the fix, and passed 600 of 600 with it. Its fixed times came back with [a second fix](bugs/two-resets-make-the-status-say-down.md).

## A change of leader before a loss is accepted

The tests that list a loss and then accept it had demanded that the first try succeed. They still do, unless the term has changed since the listing. They then list again, and demand
that the new list have nothing more. See [unsteady tests](unsteady-tests.md). A second reader found that as strict.

## Python and an address that passes to a revoked node

`ARevokedNodeGetsNoKey` failed for Python in 3 to 10% of runs on crowded cores. **The fault is the product's:** gRPC dials again by itself if a connection breaks just as a call begins, and offers no way to check that connection's certificate.
It is in the known issues. A race may not block CI, so the test now lets Python make each of its two connections once unchecked, and says so if it does. It waits for six tries and not two, so a client that checks nothing still fails. **That is weaker.**
A second reader agreed: a client that always sent one or two unchecked requests at a break would pass. The other three clients are tested as before. We first let the address pass after the break and not before it, but then 7 of 72 runs failed.

## A file's last line, and a source's check

`TestAWriterThatIsKilledLeavesNoHalfLine` demanded that a file's last line be stored without a line feed. It now gives `--complete`, and a new test demands the refusal without that.
The tests of sources give `Check` its new argument, and demand all that they did.

## Age limits and service time

These went with [a fix](bugs/age-rules-delete-early-within-the-drift-bound.md).

| Test | Change |
| --- | --- |
| `TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted` | Each band is 120 ms around a majority's time, where some were over 3 s. Beside a frozen and a cut-off follower it demanded that time go on, and now demands that it stand |
| `TestFollowersThatWereAwayHoldNoTimeBack` | **Weaker:** it allows 60 ms to be lost in all, where it allowed none. A new process backs nothing before its second answer |
| `TestALeadersFastClockDeletesNoYoungEvent`, `TestALeaderThatIsAFifthFastDeletesNoEventBeforeItsAge` | Both demand the whole minute, where 39 and 56 s were enough, and the deletion by 78 s |
| The simulation's and the audit's checks of age rules | They demand the whole limit, where ten elevenths were enough |

## The inquiry that no longer times out

`TestServersGoOnAfterARebootWithoutASetThatIsGone` demanded the fault: a commit after a minute, with no set heard. `TestAVouchEndsTheWaitForSetsThatAreGone` demands no commit before a vouch, and then a new epoch.
Three tests reached a late halt through that time limit: `TestATokenThatWasGrantedTwiceSettlesNoAppendAsStored`, `TestASetThatWasAwayBeforeALateHaltKeepsItsRuns` and `TestANodeThatHasSeenALostCommitHaltsTheCluster`.
Nodes that know less now answer the inquiry in them. Their checks are unchanged.

Two tests demanded that a failed backup leave its folder empty. The folder now starts with its mark, and must hold nothing else.

## Turns of a name's addresses

These went with [a change](names-and-connections.md).

| Test | Change |
| --- | --- |
| `TestDialsOfANameBeginAtEachOfItsAddresses`, and the tests of turns in Java's `NamesTest` and TypeScript's `names.test.ts` | They also run with answers that rotate. Java and TypeScript now demand a turn for the other family, where they demanded none |
| Python's test of a silent name server | It asks for the target in the new way, and accepts a list of IPv4 addresses |
| Python's `test_slow_link.py` | The page now takes three times the client's own limit on silence. No stage of CI had run this file |

## Revoked nodes, expiry and outage keys

`ARevokedNodeGetsNoKey` is strict for Python again, and also leads gRPC to the revoked node while the client's own handshake reaches a sound one.

`TestServersSoonSayThatTheirClocksHaveBeenPutBack` demanded that a node go back to the right time by itself. The agreed time [no longer goes back](certificate-expiry.md), so it now demands that, and then that a node with a new certificate
has the right time within the same 30 s. `TestServerWithNoMajorityTrustsOnlyItsOutageKeys` expects the new words of the same refusal, and the API's test of an outage now demands that an ordinary key be refused the status. The trials of expired certificates and of a removed server's status are now Go tests.

The test of a certificate's last 30 days used one that lasted only 29, which is no longer due. It now ages its certificates, and also checks the last quarter of a short one. It failed in 2 of about 90 runs, when the
set-up issued the certificates in different seconds and the server whose clock is 45 years ahead refused the others. A local cluster's certificates now end together, as those of `init` do.

## Repeats that are not compared

These demanded that such repeats be confirmed, which was [the fault](uncompared-repeats.md).

| Test | Now |
| --- | --- |
| `ACloseReportsRepeatsThatWereNotCompared`, `ACloseReportsRepeatsOfWhatCameAfterTheOpen` | They replay with sends, and demand the conflict from the flush and from each publish, as well as from the close |
| `TestALaterProcessGoesOnUnderAProducersID`, and the tests of inboxes in Python and TypeScript | A start midway must get a conflict. Replays begin at 1 |
| `TestPublishCountsOnlyLinesThatAreStoredOrCompared` | `--from 19` must fail, where it left lines out. It also checks what the inbox has |
| `TestEventsUnderAFreshIDNeedNoComparison` | That exception is gone. `TestARetryIsConfirmedThoughTheInboxHasNoRunningChecksum` demands the same confirmation of any id |
| `TestARepeatIsConfirmedOnlyByALookUpThatFollowsIt` | It counts the uncompared events too |
| The simulation's producers | They start as before. One that took another's id may be refused if it began after 1, or may stop among its repeats, and the next then resumes. A fresh id still may not fail |
| The audit's producers | They start as before. After "cannot compare", the turn begins again at the inbox's latest event |

## Tests that needed a cluster at version 5

No program serves at version 5 any longer, so these changed with the code that they tested.

| Test | Change |
| --- | --- |
| `TestTheLeaderBoundsUnappliedChangesAtVersion5`, `TestNewerServersKeepAnEarlierOneFromTakingAVouch`, `TestAVouchForAServerIsRefusedOnlyBesideANewerServer`, `TestAPublishAfterAnUpgradeNamesItsEpoch` | Deleted with their code |
| `TestAPublishNeedsAProducerOnceTheUpgradeIsFinished` | Its other half is `TestAPublishNeedsAProducer` |
| `TestOnlyANodeThatReportsAnEarlierReleaseIsToldToUpgrade` | Its other half is `TestANodeThatMissedThePollStopsTheSearch` |
| `TestATrimHeedsItsMarkBeforeTheUpgradeIsFinished` | It is `TestATrimTakesItsMarkBeforeTheUpgradeIsFinished`. A mark of another epoch is no longer refused where there has been no recovery, as at version 6 before |
| `TestALossDuringAnUpgradeCanBeAcceptedWhileAMachineIsGone` | Its set now changes at version 6, so `--gone 0` has moved to `TestFormerNodesWithNoRecordMustBeNamedAsGone` |
| `TestARepeatThatCannotBeComparedIsNotConfirmed`, `TestARepeatOfABatchFromBeforeVersion4EndsOnlyItsOwnLease` | They repeat only once the version is raised. Three repeats are therefore fenced, where they were answered with no claim |

## Four tests that judged the machine

[Unsteady tests](unsteady-tests.md) has the causes. `TestAStoppingWorkerHandsOnTheShardOfAStuckHandler` moved to virtual time, and still fails if the stuck lease is not released.
`TestTrimmingAcrossHosts` is unchanged, but the lab now waits 30 s for a node's metrics. What the 3 s had demanded is in `TestServersGiveTheirMetricsSoonUnderLoadAndAfterARestart`, which allows 1 s of virtual time.
Two tests of accepted losses list again after a change of leader.

`TestServersThatGoBackPastARecoveryHaltBeforeTheyGrant` deleted the records' copies of the witness, so that only their token floor knew better. A missing copy now stops the servers sooner, so the test puts earlier copies back.
`TestNoBackupHidesEventsThatALostTrimFreed` and `TestAGatewayThatHasSeenMoreHaltsTheCluster` likewise put the records back, where they took them away.

## The defaults of a recovery

These are stricter, and found no fault in the product.

| Check | Now | With the product's refusal taken out |
| --- | --- | --- |
| The operators of the simulation and the audit | In half the seeds they give no longest lease, and `reopen` when the status asks. They trim with no mark, and then with that of a read. The audit demands the wait of an hour | |
| A trim with no mark after a recovery or a restore | Must be refused | 4 of 4 runs failed |
| A read with no mark past a guessed or an earlier fork | Must be refused, where it was given the mark `any` at once | Seeds 8 and 53 failed |
| A named producer's conflict | Is excused only if an epoch was begun after it was opened. A third producer, which is idle through the storm, must get it. The inbox remembers one more producer for that one | 1 of 13 runs failed |

Seeds 51 and 119 then failed on a producer with an issued id, whose events "were not compared". The simulation excused that only for the later of two processes that share an id. It now does so for the first too,
once another has taken that id and so can overtake it. An id that only one process has had is still not excused.

## One of two addresses is paused

`NoKeyIsSentBeforeTheRevocationsAreKnown` demanded that a client start with a sound address and a paused one. [That was the hole](replaced/asking-over-tls.md#the-fallback-that-we-deleted), so the rule now demands that a client wait there.
It must still start with one of two absent, and with one of three or four paused. [The last reading](#a-reading-of-the-last-fixes) covers this change.

## A second reading of all changes since daddc1d4

A reader who wrote none of them read every changed or deleted test, check, model and trial, up to d4aeed1d. No scenario had been eased, and no seed changed.

### Weaker, and mended

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestFollowersThatWereAwayHoldNoTimeBack` | Only a new process needs the 60 ms, but pauses and cuts shared them, and the first second went unchecked | `TestAFollowerThatKeepsItsClockHoldsNoTimeBackAtAll` allows those two nothing, and the election two heartbeats. The cost of a restart stays, since credit for a new process was the fault |
| The lab's wait for metrics | The story on virtual time catches a scrape that waits for something, but not one that computes for long. The soak no longer bounded that either | The report has `metrics_ms`, and the soak bounds it by the old 3 s. The soak was not run again. `TestTrimmingAcrossHosts` **stays weaker:** it no longer judges that speed, and its slow scrapes were traced to a starved machine |
| `TestARetryIsConfirmedThoughTheInboxHasNoRunningChecksum` | It called an inner function, where its forerunner lost an answer and looked the inbox up | It goes that way again, and demands that nothing be left uncompared |
| `TestARepeatThatCannotBeComparedIsNotConfirmed` | It no longer checked that its first appends were stored | It does again |

### Weaker, and left

| Test | Verdict |
| --- | --- |
| `--gone 0` | No test takes it from the command to the end any longer, since no kept cluster has a set that changed before version 6. The state's half and the check's half each have a test, and `TestALossIsRefusedWhileAFormerNodeIsDown` covers the way between them for a named node |
| The simulation's and the audit's producers | They excuse refusals that the product now makes on purpose, and one excuse was widened after two seeds had failed. It needs a shared id, and either a start after 1 or uncompared repeats. A wrong "cannot compare" at the first try would pass. But a resumed producer may not get it, and the checks of what is stored are unchanged |
| The test of a certificate's last 30 days | It checks more cases, but a certificate of under 120 days now degrades the status later, in its last quarter. Its set-up also changed after rare failures. Those showed that a server whose clock is far ahead can refuse peers whose certificates end a second earlier, and this test no longer meets that |

### As strict, or stricter

| Tests | Verdict |
| --- | --- |
| `TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted` | Its lower bounds gave 120 ms, and its upper ones gained up to 4 s. The case that was turned round had demanded the fault |
| `TestAStoppingWorkerHandsOnTheShardOfAStuckHandler` | The same lease, steps and checks |
| The tests that list a loss again | They do so only after a change of term, and still fail if anything is given up |
| The deleted tests of version 5 | Their code is gone, and `TestUnappliedChangesOfAKeyAreBounded` has the bound that remains. `TestARecoveryFinishesTheUpgrade` is `TestARecoveryRaisesOlderDataToTheOldestVersion`, which demands the same version |
| Age limits, resets, revoked nodes, a recovery's defaults, sources, names and the rolling upgrade | Stricter |
| Repeats, expiry, outage keys, late halts, backups and restores | Changed to the new behaviour, with as many checks. `--above 1` gives a restore no help |
| `models/record.pml` | It no longer splits a write of a server in doubt, and neither does the code. Its two excused images are for cases that it did not have |

### The promises and the known issues

The eight promises are unchanged. Three weaker ones on availability were decided: a cluster no longer outlasts its certificates, a reboot of most servers waits for a set or a vouch, and service time stands while a leader hears no other running clock.

| Left the README | Where it went |
| --- | --- |
| Uncompared repeats, a lost inbox's repeats, a fast leader, the archive that moved back, Python's revoked node, expired certificates, a removed server's status, pushed pages, tokens after a restore, `run` with no cgroup, the 65th waiter, hung listings and 17 resizes | Fixed, each with a test in the repository |
| All disks and records, crashed storage nodes, the earlier cluster, a bare cursor, a new client's revoked node, a slow clock's certificate, stale reads and a client with no key | The assumptions, each with its argument and its trial |

Three assumptions go beyond that list.

- A new client still went on after 5 s if half of its addresses were silent. That fallback [has since been deleted](#one-of-two-addresses-is-paused).
- A Go client of 0.5.0 can still confirm lost events by itself. That was half of a listed loss, and no trial shows it.
- A record that stops for good within 5 s of an image has gone back with it. Only the model shows that.

### The new conformance rules against the clients of 0.6.0

Each ran once, with today's cluster and drivers.

| Rule | Go | Java | Python | TypeScript |
| --- | --- | --- | --- | --- |
| Both rules on uncompared repeats, both on settings, `NoKeyIsSentBeforeTheRevocationsAreKnown` and `AClientBeyondLoopbackSaysWhichClusterItMeans` | Fails | Fails | Fails | Fails |
| `EveryAddressGetsItsTurnAndMayBeManyDoors` | Fails | Fails | Fails | Fails |
| `WaitersOfOneClientKeepTheirPlaces` | Passes | Fails | Fails | Fails |
| `BusyHandlersCostNoLease` | Fails | Passes | Fails | Fails |
| `EachConnectionIsJudgedByItsOwnProgress` | Passes | Passes | Fails | Fails |
| `ARevokedNodeGetsNoKey` | Passes | Passes | Fails | Passes |
| `AClientOutOfFilesGoesOnOrGivesUp` | Passes | Fails | Passes | Passes |
| `AClientThatBreaksGoesOnOrGivesUp` | Fails, but only in waiting for the clock to break | Passes | Passes | Passes |
| `AnEmptyOwnPositionMeansTheBeginning`, `ABalancerWithManyDoorsServesAfterARevocation` | Passes | Passes | Passes | Passes |

The last row is no surprise: the servers make the one refusal, and the other rule guards against a side effect of a fix. But the rule on breaking shows no fault of a released client.

## A reading of the last fixes

Another reader, who wrote none of them, read the commits from d4aeed1d to e64dfcd8, six earlier ones that nobody had checked, and all changes to `internal/guard` since daddc1d4. These verdicts are by reading. No seed or workload was eased.

| Test | Verdict |
| --- | --- |
| `NoKeyIsSentBeforeTheRevocationsAreKnown` | Stricter about the key, with three more cases. **Weaker about starting, on purpose:** it no longer demands a start with one of two addresses paused, which was the hole |
| `ageOut` and its three earlier tests | As strict. They sleep for the same time in steps, with a leap of zero |
| `TestServersThatAnEarlierReleaseFoundedStart` | As strict. Its servers now have an empty record in place of none, which is the case that the fix could break |
| `TestAFollowerThatKeepsItsClockHoldsNoTimeBackAtAll` | It restores what it claims: a pause or a cut may cost nothing |
| `TestARepeatThatCannotBeComparedIsNotConfirmed`, `TestARetryIsConfirmedThoughTheInboxHasNoRunningChecksum` | Stricter. Both have their lost checks back |
| `TestKnownIssuesAndTrialsAreInStep`, `TestRollingUpgrade`, `TestCoresAreHeldAndTaken` and the conformance drivers | As strict. A doubled line went, helpers moved, and the drivers still start at 1 by default |
| `TestOnlyACrowdIsDrained`, `AHungDoorThatHasOnlyTheAppendsIsLeft`, `TestAKeyInTheWrongPlaceIsNotRepeated`, `TestScenarios` | Stricter, by added cases |
| The lab's limits | A start may stall for 30 minutes only in a scenario with a past, and no earlier scenario has one |

Three new checks show less than their names say.

- `TestOnlyACrowdIsDrained` takes `Ready` for what the door's own clients hear. But the TypeScript client probes `/readyz`, and so may any caller over HTTP. They now hear that a gateway which drains is not ready.
- `TestALockOnItsUnitsFolderHoldsUpNoCommand` takes no lock at all in a unit with no limits. There, only plain folders meet `lockOthers`.
- `TestADoorWithAFrozenClockAnswersATrim` has a server that is known to be down. The wait for one that has only just gone silent still runs on the frozen clock.

Three trials on one real server led to corrections of the manual.

| Trial | Result |
| --- | --- |
| At version 6, a call over HTTP without `replay` starts at 30 of 50 with 20 other events, the same 50th and a new one | It gets `uncompared: true`, and the next call gets `false`, which the API's comment calls a confirmation. The 20 are not stored. Version 7 refuses the call |
| At version 7, `publish --from 30` of 0.6.0 sends the same | It exits with 0, and says that it left out 20 lines. The assumptions had named only 0.5.0 |
| A server of 0.6.0 restarts with neither witness nor record | It serves on 0.6.0, and waits for a vouch on 0.7.0. The changelog had that step after the restarts |

## Two eased tests, made strict again

The lab again gives a node 3 s for its metrics.

The simulation's producers were excused a refusal of repeats whenever their id was shared. That had been widened to an id's first owner after seeds 51 and 119 failed, on a guess at the cause.
Now each refusal is judged. Another process must have sent the event without which the repeats could have been compared, and the inbox must have that event at the end.
Both seeds pass four times each, with 10 to 42 such refusals in a run, so the guess was right. The audit's producers no longer pass over "cannot compare" at number 1 or at the inbox's latest event.

## Passes that end at once

These pinned the two minutes for which a revoked node's passes worked. Nobody but their author has checked the replacements yet.

| Test | Now |
| --- | --- |
| Three tests of `datagram` about when old passes run out, and `TestKnownBugThePassesOfABarredNodeRenewForTwoMinutes` | `TestThePassesOfARevokedNodeEndAtOnce`, for a running, a restarted and a leaderless door |
| `TestAPathFromBeforeABarIsClosed` | `TestABarEndsPassesAndPathsAtOnce` |
| `TestANewPassSecretFollowsABar` and `TestARestartedServerDropsOutdatedSecretsInTime` | `TestAServerTellsOnlyTheSecretsOfItsGeneration`. Their rig has no TLS, so `TestABarReplacesThePassesOfAWorkerWithNoConnection` in `nodesim` shows that a bar begins a generation |

## A server waits for its record

[Going on without a record](no-answer-without-the-record.md) could lose commits, so the tests that demanded it had to change.

| Test | Now |
| --- | --- |
| `TestServersGoOnWhileAllTheirRecordsHang`, `TestAnImageFromWhileTheRecordsHungNeedsAVouch` | The two `TestRecordsThat...ForGoodJustAfterAnImageLoseNothing` demand that nothing is confirmed then. `TestTheOthersGoOnAtOnceWhileTheLeadersRecordHangs` keeps the bound of 1 s for a minority, from the first moment |
| `TestTheMembersChangeWhileAllRecordsHang` | The same bound, while one record hangs |
| `TestAHungRecordKeepsNoLeaseOutOfTheWitness` | Only the record's file of leases hangs, so that the sessions can open |
| `TestServerGoesOnAndSaysSoWhileItCannotWriteItsRecord` | Only the file of members cannot be made |
| `TestTheRecordsKnowOfACommitAsSoonAsItIsConfirmed` | It also passes if the cluster goes on with the command, since a record can make up for one write |
| `TestCopiesFromBeforeTheUpgradeNeedAVouchOnNewMachines` | The data of all six releases must wait, and have every event after the vouch |
| `TestKeptFormats`, the run of a later version, and the folder with a grown pool | These folders were kept with no witness, so the program would wait for a vouch. They are served in the test's process, with no record, and with the same checks |

## A run that gives way to its archived parts

Nobody but its author has checked this change yet.

| Test | Now |
| --- | --- |
| The simulation's `checkKept`, by which a whole run leaves a sound disk only for one file that covers it | It may also leave for indexes that lead from its start to its end, digest by digest. That is [a new step of the product](a-year-of-objects.md), and the seeds 5004, 5056 and 5063 failed by the old rule. An index could already leave for whole runs in that way |
| `TestOnlyAParcelsOwnScansPass`, which took a run of the past to be shorter than a minute | It takes the run's own length, and checks to the second |
| `testArchiving`, which counted every object but the claim as a run | It leaves out locators too, which a slow store gives time for |

## The door sets the pace

[The client's own rules of sending](the-door-sets-the-pace.md) went, and their tests moved from `holder` to `pace`, where a real `Sender` meets a real `Governor`. Nobody but their author has checked these changes yet.

| Test | Now |
| --- | --- |
| `TestACrowdIsPacedThroughAnOverloadAndNoLonger` | The same model and bounds, with four seeds in place of one, and one harder row |
| `TestTheWindowFollowsBandwidthTimesDelay`, `TestASlowLinkGetsOnlyWhatItCarriesInAFewSeconds` | `TestTheCreditFollowsBandwidthTimesDelay`, and the same name, with the same bounds |
| `TestAFarClientOpensItsWindowInAFewRoundTrips` | `TestAFarClientGetsItsCreditInAFewRoundTrips`, with the same growth from the second flight on. Only a near client's has an upper bound. **The first flight now only doubles** |
| `TestAHotShardKeepsItsRateBehindTheQueueOfACrowd` | The same name, and a recorded case for the buffer. The queue is as long, and on either side of the door |
| `TestAppendsGatherOnlyWhileAnswersShowAQueue`, `TestADoorsWaitForTheClusterMakesAppendsGatherOnlyInAnOverload` | `TestAppendsGatherWhileAnAnswerIsOverdue`, and the row of a slow disk in the next |
| `TestOnlyALastingQueueOnTheWayToTheDoorSpacesPackets`, `TestAShortQueueThatStaysIsNotAddedUp` | `TestOnlyAQueueThatStandsBeforeOrBehindACrowdsDoorCausesPauses` |
| `TestPacingEnds`, `TestPacingEndsWhenTheDoorNoLongerHasACrowd` | `TestPausesEnd`, and the recorded case of a new door. While a longer route is learned, a pause can now reach 1 s, and not 250 ms |
| `TestAPacedPacketCarriesAllThatHasGathered`, `TestAPacketThatANewBatchSetsOffTakesTheLeasesThatWait`, `TestAFlowThatMissedAnothersPacketDoesNotWaitForTheNext` | `TestAPauseHoldsBackAllLeasesAndThenOnePacketCarriesWhatHasGathered`. Each set has its own pause, so none can miss another's packet |
| `TestALargeBacklogIsNotPaced`, `TestAFlowThatHasGatheredAllOfItsCreditIsNotPaced` | A backlog is now paced on purpose, unless its sender is hot. The simulation's overloads show that it is worked off |
| `TestAQueueThatIsFullFromTheFirstAppendIsNotTakenForDistance`, `TestLostDatagramsSpacePacketsThoughNoQueueShows` | The model's networks that drop begin with the whole crowd at once. A loss with no queue causes no pause now, and only narrows the path's window |
| `TestAClientThatIsTurnedBackPausesAllItsLeasesEverLonger` | `TestAClientThatIsTurnedBackPausesAllItsLeases`, and `TestAClientThatIsTurnedBackTriesEverMoreSeldom`, with the same bounds |
| `TestPushBackResendsInOrderWithASmallerWindow`, the tests of stopped sets and of credit in `holder` | They send the frames that a door now sends. One batch goes after a refusal, in place of half |
| `TestAnAppendThatWasOvertakenIsSentAgain`, `TestABacklogIsNotBegunOnThePath`, the simulation's `TestBatchesInFlightAreSettledExactly` | The same checks. Their appends are closer together or farther apart, since those behind an overdue answer now gather |
| The tests in `holder` of an append that is too large for a path | It now has 8 KiB, since smaller ones span datagrams |
| `TestADeadWorkersShardsMoveWhileTheRateIsThreeTimesCapacity` | It passed with its own seed, but not with one in five. Its checks are an expected failure again, over many seeds. An ordinary test allows 15 s and a handover, and also demands the rate |
| `TestCreditFallsWithABacklogAndIsBackWithItsEnd` | Credit is now small at first, and comes back with use |

## Bulletins and the handshakes' share

Nobody but their author has checked these yet.

| Test | Now |
| --- | --- |
| `TestTooFewAnswersDoOnlyIfTheOtherAddressesAreAbsent` | `TestTheKeyWaitsForEnoughAnswers` has all its cases, and goes on to the handshake |
| `TestHandshakesLeaveAnOverloadedVoterMostOfItsCores` and `TestHandshakesRestWhileTheProcessIsShortOfCPU` | `TestHandshakesGetTheirShareOfAnyNumberOfCores`. An overloaded server's handshakes had a sixteenth of its cores, and now have the usual quarter |
| `TestAHandshakeThatHasWaitedTooLongIsDropped` | `TestAHandshakeThatWaitsSaysSoAndIsDroppedInTime` |
| `TestKnownBugANewClientDialsAHungBalancerOnlyOnce` | `TestANewClientDialsAHungBalancerAgain` |

## Renewals on the path, and one allowance

Nobody but its author has checked this change yet. [Its entry](one-allowance.md) has the design. The tests are in `client/holder` unless they say otherwise.

| Test | Now |
| --- | --- |
| `TestAClientInACrowdRenewsOnItsConnection` | The rule is reversed: `TestRenewalsGoOnThePathAndWithAppendsIfThereAreAny`. It guarded that a dead connection is noticed, which `TestAnIdleConnectionIsCheckedNowAndThen` now demands once a minute |
| `TestAClientWithNoConnectionRenewsOnItsPath` | `TestAWorkerNeedsNoConnection`, which also takes and releases shards |
| `TestSmallAppendsKeepASessionOnlyWhileNothingNeedsTheConnection` | `TestAPathKeepsASessionOnlyWhileNothingNeedsTheConnection`, which also demands that pools hear of it |
| `TestAnOverloadedCrowdDialsOnlyForADoorThatIsQuickOrOneThatIsGone`, `TestAPromptCopyShowsThatOtherDoorsAreNotOverloaded` | They asked `SharesAnOverload`, which is gone. In `chooser`, `TestSlowAnswersSoonCauseNoPacketAndNoDial` and `TestPromptAnswersRestoreAQuickFailover`; in `driver`, the three tests of an overloaded crowd are unchanged |
| `TestASessionThatDatagramsKeepOrThatHasEndedIsNotExpiring` | Weaker. It let a session go unanswered for 6 s after each datagram, and that now counts as expiring. A crowd still does not dial early for it, as `TestACrowdRenewsNoMoreOftenWhenAnswersStop` demands |
| `TestACrowdRenewsNoMoreOftenWhenAnswersStop` | One renewal is confirmed first, since the allowance of a crowd fades only with an answer. The bound is the same |
| `TestALateReplyDoesNotSaveAPathThatHasFailedTwice` | `TestAPathThatHasFailedTwiceIsLeftAtItsFirstSilence`, which allows 170 ms and needs no reply |
| `TestLossHalvesWhatIsInFlightAndThenEndsThePath`, `TestAPathThatFollowsAFailedOneEndsAtItsFirstLoss` | A second loss sends the appends on the connection, as it did once any append had been answered. The third still ends the path |
| `TestALateDatagramIsNotTakenForAStallOfTheClient`, `TestTheWaitBeforeACopyIsNotTakenForASlowAnswer` | A copy now has the number of the second try, and they no longer count the renewals before it |
| `TestAWaitSaysThatTheCertificateFailsItsCheck` in `testing/client` | Its append is too large for a path. A client with one door now opens a path to it again, so a small one could be stored with no connection |
| `TestKnownBugOneCoreCannotCarry32000WorkersThroughAGatewaysDeath` | Stricter: the target now counts as met only on five seeds. An ordinary test has the same checks with 24,000 |
| The doors that `holder` and `driver` play | They answer calls on a path, and say whether they have a leader when a path is probed |
| `TestKnownBugAClientWithOneAddressOpensNoPathOnceTCPIsCut` in `testing/client`, `TestKnownBugGatewaysThatFailDelayACrowd` and `TestKnownBugADeadWorkersShardsStayWhileTheRateIsThreeTimesCapacity` in `stormsim` | Ordinary tests, with the same checks. The simulated host of a dead door now refuses the packets of paths, as it did copies of renewals |

## A second reading: the record, the archive and the rounds

Someone who wrote none of them compared each test that changed with the record, the rounds and the new archive, in `authority`, `server`, `storage`, `nodesim`, `lab` and `audit`.

| Test | Verdict |
| --- | --- |
| `TestTheRecordsKnowOfACommitAsSoonAsItIsConfirmed` | It had stopped demanding that nothing is committed while the servers wait. That is restored |
| `TestAServerTellsOnlyTheSecretsOfItsGeneration` | It had lost the restart of the test that it replaced. It now checks that an old secret is gone from the disk too |
| `TestFollowersHearOfTheLastCommitWhenTheLoadPauses` | **Weaker,** by design: three gaps after the commit, where it allowed two gaps and 2 ms after the load. It took its bound from the product's constant, and now has its own |
| The search for erased bytes in `audit` | It was unchanged, and so missed the records, which now hold events. It searches them |
| The other tests of rounds | Stricter for a lone caller, who is never held. The bound of one round for each gap now applies only to slow commits, and one empty append after each heartbeat is not counted. Both follow from the design |
| `TestServersGoOnWhileAllTheirRecordsHang`, `TestAnImageFromWhileTheRecordsHungNeedsAVouch` | The rule is reversed, and the new tests are stricter about losses. The bound of 1 s is kept for a minority |
| `TestTheMembersChangeWhileAMinoritysRecordsHang`, `TestAHungRecordKeepsNoLeaseOutOfTheWitness`, `TestServerGoesOnAndSaysSoWhileItCannotRecordTheMembers` | Their faults are narrower, as they must be now that a server waits for its record. Their checks are the same |
| `TestCopiesFromBeforeTheUpgradeNeedAVouchOnNewMachines`, the producers of `nodesim` and `audit`, power cuts in the world of `consensus`, the simulation's search for erased bytes | Stricter |
| The simulation's `checkKept` | As strict. Parts must join by their digests, and an empty index may go only if its object cannot be opened |
| `TestBatchesInFlightAreSettledExactly`, `testArchiving`, the tests of `ackedFile`, and the others in `replica`, `state` and `storage` | As strict. Only calls or timing changed, and `testArchiving` no longer counts locators as runs |
| `TestApplyIsOverloadedOnlyWhileItHardlyRests` | It went with the code that it tested |
| The lab's made-up past | Stricter, since it compares the levels of runs and cuts too |
| The older tests of the archive in `server` | Unchanged, but they run with every index on the disk. With all evicted, [several failed](bugs/evicted-indexes-bring-three-stalls-back.md) |

That reader also changed the simulation. When `set accept-loss` refuses an object that "cannot be shown to be of this history", the operator now moves it away, as the
message asks. The run fails if another object follows on from that one. Seeds 95 and 6054 had each waited there once, but did not come to it again in 32 runs, so the step itself is untried.
Another reader found it **slightly weaker.** It runs only after a loss beyond the fault model, and feeds must still be told of every gap. But the run no longer fails when a sound object has to be given up. **So the step was taken out again.**

## One rule for rounds

| Test | Now |
| --- | --- |
| `TestASteadyLoadSharesRoundsWhichCarryTheCommits` | `TestSlowCommitsHaveOneRoundInEachGap` has its bounds, and `TestASteadyLoadHasOneRoundForEachCommitWhichTheNextRoundCarries` covers quick commits. Neither counts the empty append with which Raft follows a heartbeat |
| `TestALoadThatStuttersStaysSpaced` | The same bound, with syncs as long as the gap, since quicker commits are no longer held |
| `TestFollowersHearOfTheLastCommitWhenTheLoadPauses` | Weaker. It allows three gaps from the commit, and not two and 2 ms from the pause. `TestAFollowerThatReadsHearsOfTheLastCommitAtOnce` is new |
| `TestACallerWhoWaitsForEachAnswerIsSeldomHeld` | `TestACallerWhoWaitsForEachAnswerIsNeverHeld` |
| The replica's `betweenBatches` | It still runs in the goroutine that applies, but between two jobs |

## A second reading: the clients, the door and the datagrams

Someone who wrote none of them compared each test that changed with the pace, the bulletins, the passes and the allowance, in `client`, `door`, `net`, `testing/client`, `stormsim` and `clients`.

| Test | Verdict |
| --- | --- |
| `TestCreditFallsWithABacklogAndIsBackWithItsEnd` | It had come to accept any credit up to the share, and began from a small one, so no fall was shown. The credit now grows first, and must fall to the share exactly |
| `TestTheRenewalsOfARevokedKeyDoNotReachTheLeader` | It had moved from the path to copies, just as renewals moved to the path. It now sends both, and fails without the path's check |
| `TestAPathKeepsASessionOnlyWhileNothingNeedsTheConnection` | It had been narrowed to a crowd. The other case is back, and shows that pools deal nothing to such a worker outside a crowd |
| `TestASessionThatDatagramsKeepOrThatHasEndedIsNotExpiring` | It had lost its silence altogether. It now waits in silence up to the new bound, which is the last third of the hold |
| `TestAFarClientGetsItsCreditInAFewRoundTrips` | **Weaker,** by design: at 500 ms a flight is five times the last, where three was the most. Far clients had no upper bound left, and now have six |
| `FuzzSmallBodies` | It skipped both bounds if either field was at its own. It now always checks them |
| `TestACrowdRenewsNoMoreOftenWhenAnswersStop`, and the deleted `TestAClientInACrowdRenewsOnItsConnection` and `TestAnOverloadedCrowdDialsOnlyForADoorThatIsQuickOrOneThatIsGone` | The first is as strict. The last had demanded that a long silence lets a crowd dial, and nothing took its place. [That cost leases](bugs/idle-worker-in-a-crowd-loses-its-lease-when-datagrams-stop.md), and two tests in `driver` now demand it |
| `TestHandshakesGetTheirShareOfAnyNumberOfCores` | **Weaker,** by design. Handshakes no longer yield more to an overloaded or starved server |
| `TestAnOverloadSuspendsNoLeaseAndKeepsNoDeadWorkersShards` | It allows 15 s and an election, where 13 s and none were the target. That target is an expected failure again, so nothing is hidden |
| `TestAHotShardKeepsItsRateBehindTheQueueOfACrowd` | It has lost its upper bound and its case with no crowd. `TestAFloodsQueueBehindTheDoorIsKeptUnderTheHorizon` and the bounds on memory in `TestTheCreditFollowsBandwidthTimesDelay` guard those |
| The other tests that moved to `pace` | As strict, and the crowd's is stricter. They no longer pass through `holder`, whose own tests of credit and pauses cover the joint |
| The deleted tests of backlogs that are not paced, and of losses that space packets | Their rules are gone |
| `TestThePassesOfARevokedNodeEndAtOnce`, `TestABarEndsPassesAndPathsAtOnce` | Stricter about the revoked node. The reverse rule, that an old pass still keeps a lease, is gone. A worker whose door is dead or revoked now needs a connection for that |
| `TestTheKeyWaitsForEnoughAnswers`, `TestAHandshakeThatWaitsSaysSoAndIsDroppedInTime`, and the known bugs that became ordinary tests | Stricter |
| `TestAPathThatHasFailedTwiceIsLeftAtItsFirstSilence`, `TestLossHalvesWhatIsInFlightAndThenEndsThePath`, `TestPushBackResendsInOrderWithASmallerWindow` | As strict, for rules that give way sooner |
| The rest in `holder`, `driver`, `door`, `testing/client` and `clients` | As strict. Only names, calls or the size of a large append changed. The simulation's costs gained one for bulletins, and none fell |

## Frames in Python

A second reader found both as strict.

| Test | What changed |
| --- | --- |
| `test_a_sender_that_fails_ends_the_lease` | It breaks the sender of frames as well as that of gRPC. Its assertions are the same |
| `test_a_write_that_waits_is_not_taken_for_a_cancelled_task` | It gives the stream a batch of 32 MiB in place of a coded request. Its assertions are the same |

## The audit's operator beside a paused server

A second reader found the checks of the data as strict. The fault is **weaker** in one way: it no longer has an operator connect beside a silent server. The hang that it showed is real. It is
the price of [asking before the key is sent](asking-before-the-key.md), and it meets an operator who has discovery off and lists a dead address. **So the change was undone,** and seed 815 can hang again.

| Test | Now |
| --- | --- |
| The fault `unequal-copies` in `audit` | Its trims leave out the paused servers' addresses. Their client has discovery off and also lists the spare machine, so with seed 815 only two of four addresses answered, and it rightly sent no key for three minutes. The trims and the checks are the same |

## The second copy of an index

A second reader checked the changes in `server`, and found them as strict.

| Test | Now |
| --- | --- |
| `TestKnownBugADamagedIndexThatAllNodesHaveEvictedCostsItsWholeObject` | `TestADamagedIndexThatAllNodesHaveEvictedCostsNoEvent`, with the same bit and one in the footer |
| `TestKnownBugARecentLostObjectWithNoIndexHoldsUpAReplacement` | `TestALostObjectWithAnEvictedIndexHoldsUpNoReplacement`. `TestALostObjectWithNoIndexHoldsUpNoReplacement`, which was an expected failure too, loses the copy too |
| The two tests of a lost object of which no node, or one, has the index | They delete the copy too, so that they still reach the rules for no index |
| `TestANewDiskTakesTheOldArchivedRunsFromTheLedger` | It has the copies written first. `TestAnIndexStaysOnTheDiskUntilTheArchiveHasItTwice` has a new disk without them |
| nodesim, when it puts the archive back | It also removes the copies of the indexes of the objects that it removes. Its checks after an erasure and a move cover the copies |

## The copies that an erasure removes

An independent reader found the first change less strict: it passed when an erasure skipped an object. The test now has that reader's further check, that no object keeps an erased event.

| Test | Now |
| --- | --- |
| `TestAMoveTakesTheCopiesOfIndexesAlongAndAnErasureRemovesThem` | It demanded that no copy stay, and failed in half of 16 loaded runs. But an object with no event of the erased stream is not rewritten. A copy must now stay exactly if its object does, and some object must be rewritten |

## Renewals and storms

Nobody but their author has checked these yet.

| Test | Now |
| --- | --- |
| `TestHandshakesGetTheirShareOfAnyNumberOfCores` | It demands a sixteenth for a lagging server again. Release 0.6.0 also gave that while apply hardly rested, which is not restored |
| `TestAFarClientGetsItsCreditInAFewRoundTrips` | It has its old upper bound at every distance |
| `TestAnOverloadSuspendsNoLeaseAndKeepsNoDeadWorkersShards` | It demands 13 s and no election, with five seeds. The expected failure was deleted for a while, and is back. It searches 200 seeds in place of 30, since fewer miss |
| `TestOneCoreCarries24000WorkersThroughAGatewaysDeath`, and the expected failure with 32,000 | One ordinary test with 32,000 workers and the same five seeds |
| The two `TestKnownBugACrowd...` in `driver`, and `TestKnownBugGatewaysThatFailDelayACrowdWithoutUDP` | Ordinary tests with the same faults and bounds |
| The trial `silent-gateway-is-left-late-after-a-slow-answer` | It no longer failed, since a busy client now leaves in 0.5 s. Its client appends twice a second in place of 20 times, and shows what is left of the fault |

## One harness for the known issues

No trial's limits, load or expected verdict changed. Nobody else has checked these yet.

| Trials | Now |
| --- | --- |
| The six Python trials with TLS | They use `secured.py`. Their nodes have no clock file, which none of them set. The stale read's trim is given by the command line, and not over HTTP, and its read has a new connection |
| The Go trials whose nodes have network namespaces | Their packets are routed, where they crossed a bridge |

## Dials after a late handshake

Nobody but the author of the change has checked it.

| Test | Now |
| --- | --- |
| The conformance rule `ReconnectingIsPaced` | Its case and its limit are the same. Two more clients run beside it, except for Go, whose doors hang up later or sooner. The test's network now reads the first byte of a connection that it will drop |
| `TestAStateWhoseSnapshotIsInAGapIsRebuiltFromTheInbox` | Its steps are unchanged, and are in two functions that Java's test shares |
| `TestAppendsResumeSoonAfterARebootOnceEveryGatewayHasAnswered` and `models/roll.pml` | Gone with [the roll call](roll-call-after-a-reboot.md), whose 2 s they pinned. Its expected failure must now pass, as `TestTheLeaderWaitsForAGatewayThatNoOtherKnowsOf`. The gateway is muted for 4 s, as in the tests beside it. The 5 s that it had failed one run in three, since a clock that is a tenth fast ends the wait after 5.45 s, before the next dial |

## Accepting last

Nobody but the author of the change has checked these.

| Test | Now |
| --- | --- |
| `TestKnownBugWorkersBeyondCapacityStopThoseThatWereAdmitted` | It was an ordinary test for a while, and is an expected failure again, with the same checks and up to 20 seeds |
| `TestHandshakesGetTheirShareOfAnyNumberOfCores` | Its three cases of a server that lags are gone with that rule |
| `TestCreditFallsWithABacklogAndIsBackWithItsEnd` | The door's clock runs 50 times slower, since credit fades with time and a busy machine failed the test. Its steps and assertions are the same |

## A second reading: the storms, the reboot and accepting last

Someone who wrote none of them compared the tests that changed after "The audit's operator beside a paused server".

| Test | Verdict |
| --- | --- |
| Those under "Renewals and storms", "Dials after a late handshake" and "The second copy of an index" | As strict or stricter. The trial of a silent gateway now shows a narrower fault, as its row says |
| "One harness for the known issues" | Every expected verdict is the same, and so is the stale read's trial. The other trials were not compared line by line |
| `TestTheLeaderWaitsForAGatewayThatNoOtherKnowsOf` | **Weaker** by 1 s than the expected failure, and as strict as the tests beside it. It still fails with the roll call's patch. So the wait of 6 s covers a gateway that is cut off for 4 s, and not always for 5 |
| `TestHandshakesGetTheirShareOfAnyNumberOfCores` | **Weaker,** as its row says |
| `TestCreditFallsWithABacklogAndIsBackWithItsEnd` | The same assertions. It no longer shows that the credit is right at the clock's real speed |
| `TestAllDoorsHearThatOneIsFullUntilItStopsSayingSo` | Stricter, since it allows no wait |

That reader also changed the audit, which nobody else has checked. Its steady workers in Java and Python now acquire their shard again after a vouch, and all clocks are set at once at the start, from the same draws.
In an upgrade, the new release's workers start before `upgrade finish` if the run has relays. No earlier limit or check was eased.

## Weighing all evidence about a disk

| Test | What became of it |
| --- | --- |
| `TestATornSlotLeavesTheWriteBefore` | It flipped a byte, which is damage and now counts as such. It now leaves out every subset of a write's sectors, at four writes and in both layouts |
| Two rows of `TestJudgingADisk` | They let a witness excuse a record that could not be read, which was the fault. Both now demand a refusal |
| `TestTheLeaderWaitsForAGatewayThatNoOtherKnowsOf` and the two beside it | Stricter. The gateway is muted for 5 s, and no longer for 4 s |
| `TestAServerThatWasReplacedUnderItsIDIsUnsure` | The replacement has a record of its own, as on another machine. With a shared one, the first process is now unsure from its start, and has no cause to warn |
| Each test that vouches | It gives `--above 1`, which raises no token |
| `TestARecoveryHeedsTheRecordOfAServerWithNoData` | Same assertion. Two servers lose only the file that knows the lease, and no longer their whole records. A witness whose record has gone may be old, so that vouch now waits for an hour |
| `TestJudgingADisk` and `TestEveryFolderWitnessAndRecord` | Stricter. A founded folder is marked unless this is its first start, and a restart is no longer free beside a record that has gone or that a halt has cleared |

## No door stands in for an address

| Test | What became of it |
| --- | --- |
| Eight cases of `TestTheKeyWaitsForEnoughAnswers` | **Weaker about starting, on purpose.** They demanded a start by way of a listed door, which was [the hole](bugs/two-revoked-nodes-get-a-new-clients-key.md). Seven now demand a refusal, each beside the same case with two revoked nodes. So does the eighth, `ts/a` |
| `ANewClientGoesBySignedBulletins` | It starts with one of three addresses silent, and no longer with one of two. The false bulletins now come from a given address, since no other is asked, and a second revoked node is listed in every case |
| `TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey` | It waits for one more dial, and has a second case. It counts handshakes by their session tickets, since a check of the caller's own turns bulletins off |

## Independent readings of the changes for 0.8.0

A test that was independent of each change read the tests that it had altered. Those that are not listed here were judged as strict as before.

| Test | What it no longer demands |
| --- | --- |
| `TestWrongWallClock`, `TestServersSoonSayThatTheirClocksHaveBeenPutBack` and `TestAClusterStopsOnceItsCertificatesHaveExpiredUntilTheyAreRenewed` | That a clock which is far ahead refuses an older peer, that the agreed time never goes back, and that a cluster stays stopped when most clocks are put back. Each pinned [a rule that was given up](certificate-expiry.md#following-corrected-clocks) |
| `TestNoLocatorIsWrittenAndNoIndexEvictedBeforeVersion7`, and a case each in the tests of tight packing, carried names and publishes | What a node does at version 6, at which this release does not serve |
| `TestOnlyTheFirstOfTwoHolders…` in the export | That a deleted bookmark is made again. A place with no bookmark is now refused |
| `NoUpgradeConfirmsARepeatThatIsNotCompared` | That a new client's producer works at a door of 0.6.0. It may now be refused there. Release 0.7.1 has the rule as it was, with one more case |
| The audit's and the lab's trims | They are forced, so they do not pass through the door's guard. The simulation's do |
| `TestAServerThatWasReplacedUnderItsIDIsUnsure` | The case of a record that two processes share |

## A client's own link, and the doors that reopen

An independent test ran the old tests on the new code, and the new ones on code with a rule taken out.

| Test | Its verdict, and what became of it |
| --- | --- |
| `TestKnownBugACrowdOnAFullLinkTriesTooFewRenewals` | **Its replacement was weaker.** `TestACrowdTriesMoreRenewalsOnAFullLinkButNotAtAFullDoor` keeps the threshold, but has four slow trips with Held frames, where the old test has one slow answer and none. The old one still counts only five packets, so it is back beside the new one, with its known issue |
| `TestWorkersWaitOnlyForAQueueThatRenewalsMake`, `TestADoorReopensSlowlyAndItsWaitingWorkersAskSeldom` and `TestADoorWhoseFewRenewalsAreLateClosesNoOther` | **Weaker, on purpose.** They gained a warm-up, and the old ones fail on the new code. A door no longer closes in the first second of a sudden load, or at 100 to 749 renewals a second. Nothing bounded how late a cold door closes, and the threshold of 750 could be halved with no failure. `TestAColdDoorClosesWithinSevenSeconds` and `TestLateRenewalsCloseADoorFrom750ASecondForItsFirstCore` now pin both |
| `TestALeaseThatWaitsForRoomGetsItThoughNoReplyComes` | As strict. It fails without the wake-up in `freeSlot` |
| Two cases in `internal/pace/testdata/sender.txt` | As strict for the new rule. They are still exact, and the far client's buffer still reaches its size, given the credit |
| `TestLossHalvesWhatIsInFlightAndThenEndsThePath` | As `TestLossesSendAppendsToTheConnectionAndThenEndThePath`, it lost only the halving, which is gone from the code. `TestACrowdsLostDatagramWaitsEverLongerToGoAgain` fails without the pause that replaces it, but only crowds have that pause |

## A read at the fork of a stream that was trimmed whole

Seed 63 of `TestSeeds` failed once with "a read of named/c from 75 with no mark could skip events". The stream had been trimmed whole before its backup, and 75 was its first number after the only restore, so that read skips nothing.
`checkAtFork` still demanded a refusal there, which was right only while [nothing recorded a stream's end at a fork](bugs/steps-after-a-restore-discard-a-trimmed-streams-rows.md).
It now demands that such a read succeeds, unless there was an earlier or a guessed fork. It also demands of every stream that a read from the next number is refused, which is the one that could skip an event, and which it did not check before.

An independent reading agreed that the product was right, and found the check **looser in one case.** After an earlier recovery, a stream that was trimmed whole and is not known to have grown since may now get either answer, as one that was not trimmed always could.
To demand the right one, the simulation must learn each stream's end at the earliest fork.

## An upgrade with no records, and the start across hosts

| Test | Change |
| --- | --- |
| `TestAnUpgradeThatKeepsTheWitnessesNeedsNoRecord` | It demanded that a witness passes a folder with no record, which was [a loss](bugs/witness-of-0-7-passes-an-old-folder-without-a-record.md). `TestAnUpgradeWithWitnessesAndNoRecordsNeedsAVouch` demands that each release's servers then wait, and have all their events after a vouch |
| The lab's four tests across hosts | Their clusters have 20 s to come up before the scenario starts, where they had 6 or 8. One took 8.2 s beside four times more work than cores. No fault, bound or time within a scenario has changed |

No independent reader has checked these two changes.

## Bundles that are kept until their object has been read

An independent test planted two faults, and found that [this change](bugs/lagging-server-drops-the-last-copy-with-its-log.md) had left two tests blind to them. Each now fails with its fault again.

| Test | The fault that it missed | Change |
| --- | --- | --- |
| `TestANodeThatBeganEmptyKeepsItsLastCopiesWhileTheArchiveIsDown` | `replacesBundles` is always true | The node's disk took no later run, so it kept its bundles for those anyway. Now it catches up and must take the run's name, and an erasure then removes any bundle that it thinks it can spare |
| `TestAReturningNodesPartOfALostObjectIsSaved` | `allowIndexes` checks nothing | The returning node's bundles stood in for its run. An erasure now removes them before it stops |

## A share that gives way to its mount point

An independent test found that `TestAnUploadDoesNotMakeTheClustersFolderUnderAMountPoint` had become blind once uploads overlapped. Another run's failure ended the round before any upload began, so with its fault planted it failed 40 times of 100 on three cores, and never on one.
Its mock now gives way as the first upload begins. With the same fault it failed 100 times of 100.

## The tests that 0.7.0 had eased

| Test | Where it stands |
| --- | --- |
| `TestTheLeaderWaitsForAGatewayThatNoOtherKnowsOf` | It mutes the gateway for 5 s again |
| The test of a certificate's last 30 days | The fault that it hid is fixed, and has a test of its own |
| The tests of a slow link and a crowd | A client paces itself again, and the recall behind a busy door has its own test |
| `TestADoorWithAFrozenClockAnswersATrim` | The case that it left out was [a bug](bugs/trim-hangs-at-a-frozen-door-beside-a-silent-server.md), and is fixed |
| `TestPython/ReconnectingIsPaced` | Its cause was [found and fixed](bugs/late-handshake-for-frames-brings-more-dials.md) |
| The peers' driver | It reports the first attempt beside the best. The comparison has not been run again |
| The audit's check `relay` | A later reading found it as strict. It always excused a lost lease, which an ended session implies, and `steady` is what judges whether a lease may be lost |
| `TestFollowersThatWereAwayHoldNoTimeBack` and the simulation's `checkKept` | Earlier readings found nothing to restore |

These are not restored: the expected failure of workers beyond capacity, the handshakes' share beside a lagging server, the credit at its real rate, the bound on an idle commit, the bounds of three tests of pacing,
the kept formats on the real program, `--gone 0` from end to end, a worker with a dead door through a revocation, the lock in a unit with no limits, the busy case of the silent gateway,
the tests that time out on starved cores, the second listing after a change of leader, and the audit's seed 815.

## The tests that changed with the work at the limits

Independent readings found the others as strict as before. Nobody has checked the new set-up of `TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey`, or the trial of a recovery that now has its block on the servers.

| Test | What it no longer demands |
| --- | --- |
| `TestAnEarlierCommandMayNotGoOnWithAUsedID` | That the command of 0.6.0 succeeds at once under a new id. It may be refused and tried again, since it stops if it changes its door |
| The two tests that vouch with every server answering | They no longer give `--above`, which other tests do |
| `TestAcrossHosts` | The order of its first two faults |
| `TestAServerWithNoRoomKeepsTheLogThatHasTheLastCopy` and its neighbours | That a full server reads the object itself, since a peer may now read it |
