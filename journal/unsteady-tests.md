# Tests that failed now and then

One such test blocks CI, so each was traced to its cause. Those whose cause was in the product have a file in [`bugs`](bugs). This page has the others.
No change here eases what a test demands.

| Test | Cause | Change | Evidence |
| --- | --- | --- | --- |
| The three erasure tests of `cmd/driftproof` that call `fill` | The set-up cuts 17 times, and counted on a run being left over once 16 had been merged and archived. But each erasure cuts again as it goes on, so a slow disk adds cuts. At 32, a merge took a set's last secrets to the archive | The set-up writes and cuts again until every kind of file has a secret | Of 16 runs with 18 to 33 cuts, one met the case, and passed after a second round. The first guesses, a lagging node and a file removed during the search, were wrong |
| Tests of `internal/server` that list a loss and then accept it | A slow disk changed the leader between the two steps, and the new one rightly refused what it had not listed | `acceptListed` lists again, only if the term has changed, and fails if the new list has more | `TestALossInTwoSetsCostsAStreamNoEarlierEvent` failed once so. A probe that handed the leadership over between the steps passes |
| `TestScenarios/paused-holders` | driftlab began to ask who holds the hot shard 2.4 s before the fault was due, and had no answer by then, so the fault had no target | On one host, the warm-up begins only once the leader and that holder are known. The faults' times are as they were | It failed once while appends waited for 3 s |
| `TestTrimmingAcrossHosts` | A server took over 3 s to give its metrics, so only two of three counted as examined | None. The wait was raised to 15 s, which a second reader found weaker, and is 3 s again | It failed once while appends waited for 3 s, and the two other servers' answers had taken about as long. The machine's load was then about four times its cores. Why the metrics wait was not traced |

## How they were hunted

`GOMAXPROCS=32` on four busy cores stops a goroutine for milliseconds at any point, and found the two races in `internal/server` within ten minutes.
A build that sleeps for up to 20 ms in each sync, and now and then for 200 ms, found nothing more.

With 24 clusters on those four cores a commit took a second, and four tests failed for that alone. Three reached their limit of two minutes. In the fourth, a node missed one poll and
`set accept-loss` was refused, with the wrong advice to upgrade that node. These tests were left as they are.

Two tests can still fail if the leader changes at the wrong moment: `TestADryRunWidensNoConsentOfOthersWhoShareItsKey` waits for a refusal that only the listing's own leader gives,
and the test in `lost_object_test.go` lists and accepts only once.
