# Suspicions from reading the code

Independent tests had left these open. "Shown" means in a unit test that failed before the fix. The other verdicts rest on reading the code.

| Suspicion | What became of it |
| --- | --- |
| A recovery uses the id of a lost outage key again | [Shown and fixed](bugs/recovery-gives-an-outage-keys-id-to-another-key.md) |
| A stale read does not wait for the first leader's inquiry | True, and left so. A stale read must work with no leader, and so with no inquiry. An unproven log takes no appends, so the read gives only what a cut-off server would |
| A page that was fetched ahead holds a skipped event | [Already fixed](bugs/skipped-event-is-delivered-from-a-page-fetched-ahead.md) |
| After `set accept-loss`, a lost log that is sent again under its producer id stores nothing | [Shown, and not fixed](bugs/lost-events-that-are-published-again-pass-for-repeats.md). An inbox does not know whose events a gap held, so it cannot tell them from repeats. A refusal would have to stop all its producers. The runbook now says to use a new id |
| `pool shrink` leaves partitions of an inbox unread | [Already fixed](bugs/reader-misses-new-partitions-of-a-recreated-inbox.md) |
| An erasure removes a segment whose scan had failed | [Shown and fixed](bugs/erasure-removes-bundles-that-the-start-could-not-read.md) |
| The scrub keeps an erased run open | [Shown and fixed](bugs/scrub-keeps-an-erased-run-open.md) |
| `archive move` trusts two empty listings | Already fixed: `moveUnlisted` asks for each committed object by name |
| A large group that is resized twice reports handled events as missed | [Shown and narrowed](bugs/large-group-forgets-its-cursors-at-a-second-resize.md) |
| A JSON page is over 4 MiB | [Already fixed](bugs/json-pages-are-over-4-mib.md) |
| A restore drops the preferred zones | True. The new cluster may be in other zones, so it still does. The manual and [the command](bugs/restore-drops-the-preferred-zones-in-silence.md) now say so |
| A resumed feed overwrites its output | [Shown and fixed](bugs/resumed-feed-overwrites-its-earlier-output.md) |
| Frequent changes of rules stop retention | [Shown and fixed](bugs/frequent-rule-changes-stop-all-retention.md) |
| A learner that never started makes the voters wait after a reboot | Not reproduced, and left so. The voters hear every server that could have joined, since old disks cannot tell that it never became a voter |
| A draft whose write failed becomes a spare | [Shown and fixed](bugs/spare-with-a-bad-block-fails-every-run.md) |
| A set that cannot seal is only "degraded" | [Shown and fixed](bugs/set-that-cannot-seal-is-only-degraded.md) |
| Queued requests of an `AppendStream` each wait 10 s | [Already fixed](bugs/append-stream-waits-ten-seconds-for-each-request.md) |
| A stalled `Follow` keeps a page outside the budget | No longer applies: `pushedReplies.hold` counts the page that is being written |
| The metrics have a series for each block | [Shown and fixed](bugs/metrics-have-a-series-for-each-of-millions-of-blocks.md) |
