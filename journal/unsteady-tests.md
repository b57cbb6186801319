# Tests that failed now and then

One such test blocks CI, so each was traced to its cause. Those whose cause was in the product have a file in [`bugs`](bugs). This page has the others.
No change here eases what a test demands.

| Test | Cause | Change | Evidence |
| --- | --- | --- | --- |
| The three erasure tests of `cmd/driftproof` that call `fill` | The set-up cuts 17 times, and counted on a run being left over once 16 had been merged and archived. But each erasure cuts again as it goes on, so a slow disk adds cuts. At 32, a merge took a set's last secrets to the archive | The set-up writes and cuts again until every kind of file has a secret | Of 16 runs with 18 to 33 cuts, one met the case, and passed after a second round. The first guesses, a lagging node and a file removed during the search, were wrong |
| Tests of `internal/server` that list a loss and then accept it | A slow disk changed the leader between the two steps, and the new one rightly refused what it had not listed | `acceptListed` lists again, only if the term has changed, and fails if the new list has more | `TestALossInTwoSetsCostsAStreamNoEarlierEvent` failed once so. A probe that handed the leadership over between the steps passes |
| `TestScenarios/paused-holders` | driftlab began to ask who holds the hot shard 2.4 s before the fault was due, and had no answer by then, so the fault had no target | On one host, the warm-up begins only once the leader and that holder are known. The faults' times are as they were | It failed once while appends waited for 3 s |
| `TestTrimmingAcrossHosts` | The lab's first look at the nodes fell into the seconds in which all its parallel tests start their clusters. It gave a node 3 s for its metrics, and was left out altogether if it came 300 ms late. Either made the node count as not examined | The lab always looks. For a while it also waited 30 s, which eased the test, so it is 3 s again. A story on virtual time demands the metrics within 1 s | With nine runs on four cores, scrapes took up to 3 s and more. Five dumps showed them waiting for a core, the collector or the check of the key. The first guess was the disk, but with it frozen for 5 s no scrape took a second. With each scrape delayed by 3.5 s, the test failed before and passes now |
| `TestAStoppingWorkerHandsOnTheShardOfAStuckHandler` | Its lease is 1 s, on a real disk. If that stalls for two leases, `Work` gives up, as it is documented to | It is a story on virtual time, with the same lease and checks | 320 runs on crowded cores passed. With syncs held for 2.5 s at a time, 2 of 6 failed with the reported error, and with 1.5 s none did |
| `TestADryRunWidensNoConsentOfOthersWhoShareItsKey`, `TestALostObjectIsReportedAndCanBeGivenUp` | The leader changed after the listing | They list again, only if the term has changed | With a handover at that moment, both failed before and pass now |
| `TestPython/ReconnectingIsPaced` | The client dialled 9 times where 8 are allowed, on a machine with four times more work than cores. That was [a fault of three clients](bugs/late-handshake-for-frames-brings-more-dials.md) | The clients were fixed, and the test gained two cases | 288 runs had passed before it showed again, in 1 of 96 with 24 at a time on two cores |
| `TestABarReplacesThePassesOfAWorkerWithNoConnection` | Unknown. A worker whose TCP is blocked gets no renewal after a revocation, so its lease is suspended. **This is an open bug of the product** | Nothing was changed, in the test or the product | It failed in one run of all tests, and then in 1 of 188 runs alone. No expected failure shows it yet |
| `TestANodeThatHasSeenALostCommitHaltsTheCluster` | It failed once on overloaded cores, and its output was not kept. A second failure, on starved cores, was no fault: its two minutes ran out among the 500 trims of its set-up, which were still being committed, before the nodes that know better had been started. The first may have been the same | Nothing was changed | 92 further runs passed, with `GOMAXPROCS=32` and up to 17 processes on four cores. So did 320 later ones of the code of 0.7.0, with all output kept: 144 in 12 processes on four busy cores, 96 in 24, and 80 that were stopped at random for up to 1.2 s, about three times for each second that they ran |
| `TestALostObjectOfWhichOneNodeHasTheIndexCostsNoEarlierEvent` | It is not known. It failed once in a build that evicts every index, which CI does not run | Nothing was changed | 24 further runs of such a build passed on crowded cores, and so did 36 more for release 0.8.0, six at a time on four busy cores |
| `TestCrashWhileStoringSortingAndMerging` | The bundle log refuses a bundle before the node names the problem. In between, the test saw no problem and no work left, and looked for a run that had never been made | The work counts as done only if every bundle was stored, so the test now demands that the node names the problem | It panicked once. With the naming delayed by 50 ms, it panicked in the same way before, and passes now |
| `TestJava/ANewClientGoesBySignedBulletins` | A client with one address waits 0.5 s for its bulletin, and then makes a handshake there, which the rule forbids. A new JVM on starved cores seems to need longer | Nothing was changed. Leaving the check of the signature out of the 0.5 s was tried | It failed once when all of Java's rules ran on four cores. With eight runs at once on four busy cores, two failed without that change and one with it, which shows no gain |
| `TestAGroupSplitsEvenlyAndHandsOverWithNoRepeat` | It read its counts without their lock, and only the network ordered that before the next page | It takes the lock | The race detector reported it once |
| `TestAnUploadDoesNotMakeTheClustersFolderUnderAMountPoint` | Its mock of a share changed a field with no lock, and several runs are now uploaded at once | The mock uses an atomic flag | The race detector reported it once |
| `TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey` | On a busy machine its 160 revocations took so long that the worker also got an incomplete notice from the gateway. It then rightly trusted neither door for 30 s, and the test's minute ran out | Those revocations come before the worker starts, and before its minute. That uncovered [a fault of the client](bugs/notice-is-credited-to-the-wrong-door.md) | With 25 s of sleep among them it failed 3 times of 3 as in CI. Without the rule that it tests, it still fails |
| `TestReadersAreToldWhatARecoveryHasLost` | It hung once on a busy machine, in an append that waits for the old leases. A vouch that one server does not answer within 1 s makes that wait an hour. We have no log of that run, but a trial with the same steps showed such a wait under the same load | It and one other test vouch without `--above`, which is refused until every server answers | Four runs passed |
| `TestAcrossHosts` | It expected two faults in the order of their schedule, but a starved host began the first 1.1 s late | It demands what each fault hit by its target, in any order | The failure printed both times |

## How they were hunted

A seed of the simulation takes up to a minute, and comes to a rare step once. So the steps that put the archive back and lose events were also played in a story of their own, with no storm, which took 2 to 5 s.
Later its faults also waited for the next upload or deletion. That found two causes in about 400 runs.

`GOMAXPROCS=32` on four busy cores stops a goroutine for milliseconds at any point, and found the two races in `internal/server` within ten minutes.
A build that sleeps for up to 20 ms in each sync, and now and then for 200 ms, found nothing more.

With 24 clusters on those four cores a commit took a second, and four tests failed for that alone. Three reached their limit of two minutes. In the fourth, a node missed one poll and
`set accept-loss` was refused, with the wrong advice to upgrade that node. These tests were left as they are.

The tests across hosts give their cluster 6 s to come up, since all hosts must agree on the start beforehand. With the disk frozen for the first 7 s, `TestTrimmingAcrossHosts` fails for want of its pool. That was left as it is.

`TestObjectsThatLostEntriesRewroteTakeThePlaceOfThoseThatTheyDeleted` failed once on busy cores, with `no answer from node 1: EOF` right after a restart. A node that has stopped closes its connections a moment later,
and in that moment it could begin a call. A caller that has heard part of an answer does not dial again. We found that by reading, and 150 more runs did not repeat it. `rpc.Serve` now begins no call once it has ended, which `TestACalleeThatHasEndedBeginsNoCall` shows.
