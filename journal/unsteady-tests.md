# Tests that failed now and then

One such test blocks CI, so each was traced to its cause. Those whose cause was in the product have a file in [`bugs`](bugs). This page has the others.
No change here eases what a test demands.

| Test | Cause | Change | Evidence |
| --- | --- | --- | --- |
| The three erasure tests of `cmd/driftproof` that call `fill` | The set-up cuts 17 times, and counted on a run being left over once 16 had been merged and archived. But each erasure cuts again as it goes on, so a slow disk adds cuts. At 32, a merge took a set's last secrets to the archive | The set-up writes and cuts again until every kind of file has a secret | Of 16 runs with 18 to 33 cuts, one met the case, and passed after a second round. The first guesses, a lagging node and a file removed during the search, were wrong |
