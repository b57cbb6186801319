# Bugs by area and cause

Each file in this folder says how a bug was found, its cause and its fix. This page sorts 861 of them. A newer file may be missing.

**The labels are model-labelled.** A language model gave each bug one area and one cause, from its title and the start of its cause, and no person has checked them.
Many bugs have several causes, so take the counts as rough. Before you change an area, read its titles.

## Causes

| Cause | Bugs | Lesson |
| --- | --- | --- |
| A case was left out | 129 | When you add a rule, list every path, role and kind of data that it must cover, and put it where they all pass. |
| State was out of date, or not kept | 101 | Ask of each fact what a restart, a pause or a change of leader does to it, and save it before you act on it. |
| Something was trusted unchecked | 80 | Before you delete, confirm or admit, check the thing itself, and not its name or an earlier look at it. |
| The wrong signal was watched | 70 | Judge a path by the progress of its real work, since small probes pass where large messages do not. |
| One thing waited for another | 68 | Let nothing urgent share a queue or a lock with something that can hang, and let freeing space need no space. |
| Steps raced, or came in the wrong order | 64 | Assume a crash, a cancellation or a second caller between any two steps. |
| A bound was missing or wrong | 63 | Bound every queue and buffer by what it really costs, before that is spent, and give each key a share. |
| A library or another system behaved otherwise | 58 | Test against the real store, runtime or kernel, since a mock shares your assumptions. |
| One number or name meant two things | 56 | Send each number with the history that it belongs to, since recoveries and deletions use numbers again. |
| An error or silence passed for an answer | 52 | Keep "unknown" apart from "no": a failed read is no missing file, and a silent node is no empty one. |
| A fixed time did not fit | 51 | Limit the time without progress, and not the whole, and bound each backoff by the lease that it can cost. |
| An older release or its data differed | 36 | Try each new rule on old data, beside old programs, and in the middle of an upgrade. |
| A clock was trusted | 23 | Clocks step, drift and stand still, so take order from the log and time from a majority. |
| Not traced, or not avoidable | 10 | Keep the logs of a failed run, and call a fault unavoidable only if a sound run has the same inputs. |

## Areas

| Area | Bugs | Commonest cause |
| --- | --- | --- |
| [Leases, pools and appends](#leases-pools-and-appends) | 75 | A case was left out (15) |
| [Connections and doors](#connections-and-doors) | 75 | The wrong signal was watched (24) |
| [Closing, cancelling and threads in the clients](#closing-cancelling-and-threads-in-the-clients) | 35 | Steps raced, or came in the wrong order (10) |
| [Reads, feeds and groups](#reads-feeds-and-groups) | 97 | A case was left out (19) |
| [Inboxes, sources and examples](#inboxes-sources-and-examples) | 66 | State was out of date, or not kept (14) |
| [Consensus and membership](#consensus-and-membership) | 53 | The wrong signal was watched (17) |
| [Recovery from old disks](#recovery-from-old-disks) | 90 | State was out of date, or not kept (21) |
| [Storage sets and disk space](#storage-sets-and-disk-space) | 35 | A bound was missing or wrong (11) |
| [Damage and accepted losses](#damage-and-accepted-losses) | 70 | A case was left out (27) |
| [Trims, retention and erasure](#trims-retention-and-erasure) | 49 | One number or name meant two things (7) |
| [The archive](#the-archive) | 57 | A library or another system behaved otherwise (14) |
| [Backup and restore](#backup-and-restore) | 64 | Something was trusted unchecked (12) |
| [Security](#security) | 45 | State was out of date, or not kept (19) |
| [Status, commands and tools](#status-commands-and-tools) | 50 | The wrong signal was watched (10) |

## Leases, pools and appends

**A case was left out**

- [Adopting streams hid their cursors, and could not be undone](adopting-streams-hides-their-cursors-and-cannot-be-undone.md)
- [A rolling deploy moved a shard a third time](deploy-moves-a-shard-a-third-time.md)
- [A shard whose handler kept failing never left its worker](failing-shard-never-moves.md)
- [With no cgroup, a process under two nested `run`s outlived both leases](nested-run-without-a-cgroup-leaves-a-process.md)
- [A pool by count stayed uneven while one worker kept restarting](pool-by-count-stays-uneven-while-one-worker-keeps-restarting.md)
- [Rebalancing sent a shard straight back to the worker at which it failed](rebalancing-sends-a-shard-back-to-its-sick-worker.md)
- [After a revoke, a release told the service nothing](release-after-revoke-does-not-free-the-shard.md)
- [A repeat of a batch that had been given up was never answered, or was called a conflict](repeat-of-a-given-up-batch-hangs-or-conflicts.md)
- [Routine restarts kept a pool uneven](restarts-keep-a-hot-shards-worker-from-being-relieved.md)
- [`Settle` forgot tokens after an adoption of streams with events was undone](settle-forgets-tokens-after-an-adoption-is-undone.md)
- [After a young worker's crash, a shard still went back to the worker at which it failed](shard-still-returns-to-its-sick-worker-after-a-crash.md)
- [A server that had loaded a snapshot dealt shards to other workers](snapshot-changes-the-dealing.md)
- [One short lease shortened the holds of all the others](time-left-shortens-long-leases-and-run-kills-its-command.md)
- [Two waiters for one shard in the same Go `Session` shared a place](waiters-of-one-session-share-a-place.md)
- [Work called its handler for a lease that was acquired by name](work-handles-a-named-lease.md)

**State was out of date, or not kept**

- [A late retry was answered as trimmed though nothing was trimmed](late-retry-is-answered-trimmed.md)
- [A retired pool kept its workers](retired-pool-keeps-its-workers.md)
- [A retry of a stored batch was told that it was not stored](retry-beside-a-seek-is-told-not-stored.md)
- [`Settle` denied saves after an adopting pool was deleted](settle-denies-saves-after-an-adopting-pool-is-deleted.md)
- [After `set accept-loss`, `Settle` left out a token's lost events](settle-guesses-where-a-token-ended-in-a-gap.md)

**Something was trusted unchecked**

- [Creating a pool again undid `pool set`](creating-a-pool-again-undoes-pool-set.md)
- [An append that spanned stored batches was answered as stored](overlap-across-batches-is-answered-stored.md)
- [An append that overlapped stored batches was answered as stored](overlapping-append-is-answered-stored.md)
- [`pool create --paused` succeeded and left a pool active](pool-create-paused-leaves-the-pool-active.md)
- [`run` started a command whose processes it could not follow](run-starts-a-command-that-it-cannot-follow.md)
- [A worker that always said `flushing` kept its shards for ever](worker-that-always-says-flushing-keeps-its-shards.md)

**The wrong signal was watched**

- [A recall was extended for good while the worker's door was cut from a set](recall-is-extended-for-good-behind-a-cut-door.md)
- [A roll call ended the session of a worker that had answered it](roll-call-ignores-an-answer-with-a-used-number.md)
- [Small appends kept a stuck worker's shards for good](small-appends-keep-a-stuck-workers-shards-for-good.md)
- [A waiter at a failed gateway held up its shard](waiter-at-a-failed-gateway-holds-up-its-shard.md)
- [A handler that waits for ever, or fails on under half of its shards, keeps them](worker-that-fails-on-few-shards-keeps-them.md)
- [A worker that failed on half of its shards kept them](worker-that-fails-on-half-of-its-shards-keeps-them.md)

**One thing waited for another**

- [Large appends on thin links suspended a short lease](large-appends-on-thin-links-suspend-a-short-lease.md)
- [Load alone slowed service time to a tenth](load-slows-service-time-and-takeovers.md)
- [Settling a token that had stored nothing needed the archive](settle-waits-for-the-archive.md)
- [A stopped set kept clients from settling appends to the shards of sound sets](stopped-set-blocks-settling-of-other-shards.md)

**Steps raced, or came in the wrong order**

- [A grant was not noticed after a change of door](grant-is-not-noticed-after-a-change-of-door.md)
- [A dead worker's late renewal cancelled its takeover](late-renewal-cancels-a-takeover.md)
- [A later waiter overtook one that shared its client](later-waiter-overtakes-one-in-a-shared-session.md)
- [A process group that is made just as `run` and its guard are killed lives on](process-group-made-as-the-guard-dies-lives-on.md)
- [A command's step outlived the lease while `run` and its guard were paused](step-outlives-the-lease-while-run-and-guard-are-paused.md)
- [A waiter is overtaken while its own client's release is under way](waiter-behind-own-release-is-overtaken.md)

**A bound was missing or wrong**

- [Answers of "busy" filled every server's memory](busy-answers-fill-every-servers-memory.md)
- [A revoke, a new cap or an adoption holds up all appends](one-command-holds-up-all-appends.md)
- [One key's unapplied refusals stopped other keys' sessions](other-tenants-refusals-jam-a-session.md)
- [Refusals of full queues passed the bound on refusals](refusals-of-full-queues-pass-the-bound.md)
- [Refused acquires made a server run out of memory](refused-acquires-fill-every-servers-memory.md)
- [In Java, Python and TypeScript, a client's waiters beyond the first 64 were overtaken](waiters-of-one-client-beyond-the-first-64-are-overtaken.md)
- [A Go session's waiters beyond the first 128 were overtaken](waiters-of-one-session-beyond-the-first-128-are-overtaken-in-go.md)

**A library or another system behaved otherwise**

- [Under `hidepid`, a daemon of `run`'s command lived on beside the next holder](run-misses-a-daemon-that-proc-hides.md)

**One number or name meant two things**

- [A deleted block's batch was confirmed by another block's saves](deleted-blocks-batch-is-confirmed-by-another-blocks-saves.md)
- [A lost append was confirmed once an inbox had its shard's id](lost-append-is-confirmed-once-an-inbox-reuses-its-id.md)
- [One lost grant made all outcomes of a key with a prefix unknown](lost-grant-makes-a-prefix-keys-outcomes-unknown.md)
- [An append under a lost grant was confirmed after a recovery](lost-grants-append-is-confirmed-after-a-recovery.md)
- [A new change hid a grant that a vouch had lost, and two workers held a shard for good](new-change-hides-a-grant-that-a-vouch-lost.md)
- [Outcomes were unknown after a deleted pool's id was used again](outcomes-are-unknown-after-a-pools-id-is-used-again.md)
- [A paused worker can take a grant that a vouch has lost, and keep it](paused-worker-hides-a-grant-that-a-vouch-lost.md)
- [A share's reused id hid the outcome of other appends](reused-id-of-a-share-hides-the-outcome-of-other-appends.md)
- [`Settle` confirmed an append that was never stored, after a late halt](settle-confirms-a-lost-append-after-a-late-halt.md)

**An error or silence passed for an answer**

- [An append to a block or a share said that its numbers held other events](append-to-a-block-blames-other-events.md)
- [After `set accept-loss`, `Settle` said that a token had made no save](settle-denies-a-save-whose-record-was-lost.md)
- [After `accept-loss`, `Settle` said that nothing was stored of an append that could still be read](settle-says-not-stored-of-readable-events.md)

**A fixed time did not fit**

- [A failing handler's shard waited up to 55 s, and not 30 s](failing-handler-waits-twice-the-longest-delay.md)
- [Load had a recall revoked while the worker waited for its appends](load-revokes-a-recall-while-the-worker-waits.md)
- [A recall ended in a revoke for a worker at its key's limit](recall-is-revoked-under-a-keys-limit.md)
- [A recalled lease was revoked while its worker waited for a busy door](recall-runs-out-behind-a-busy-door.md)
- [A recall that was heard late was revoked while the worker flushed](recall-that-is-heard-late-is-revoked.md)
- [A roll call took a living worker for dead during a failover](roll-call-ends-a-living-worker-in-a-failover.md)
- [A short lease ended before a cut-off leader handed over](short-lease-ends-before-a-cut-off-leader-hands-over.md)

**An older release or its data differed**

- [A late retry of a batch from before version 4 cannot always be compared](late-retry-from-before-the-upgrade-cannot-be-compared.md)
- [Unapplied changes were unbounded until the upgrade was finished](unapplied-changes-are-unbounded-at-version-5.md)

**A clock was trusted**

- [Java and TypeScript held on after a suspend with a clock step](java-and-typescript-hold-on-after-a-suspend-with-a-clock-step.md)
- [A paused `run`'s command outlived the lease if the boot clock stepped back](paused-runs-command-outlives-a-step-back.md)
- [A step of a worker's wall clock looked like a clock that raced](step-of-the-wall-clock-looks-like-a-racing-clock.md)

**Not traced, or not avoidable**

- [Healthy workers lose leases on a full machine under mixed faults](full-machine-loses-healthy-leases-under-mixed-faults.md)

## Connections and doors

**A case was left out**

- [Names with several addresses, and addresses with several gateways, cost leases](names-and-shared-addresses-cost-leases.md)
- [Idle clients kept dialling full gateways](python-clients-dial-full-gateways-for-ever.md)
- [A late handshake for frames brought more dials to a swamped door](late-handshake-for-frames-brings-more-dials.md)
- [New workers that kept coming to a full cluster ended the leases of those that were there](newcomers-end-the-leases-of-admitted-workers.md)
- [A Go worker lost its leases beside a stuck gateway, if datagrams were lost too](stuck-gateway-and-lost-datagrams-end-a-session.md)
- [An Error from Java's hook for waits ended the client](error-from-javas-wait-hook-ends-the-client.md)

**State was out of date, or not kept**

- [A door dropped a new connection as stalled](door-drops-a-new-connection-as-stalled.md)

**The wrong signal was watched**

- [Workers that filled their own link waited for seconds, and lost leases](workers-that-fill-their-own-link-lose-leases.md)
- [A Go worker that moved to a farther gateway stayed slow for a minute](worker-that-moves-to-a-farther-gateway-stays-slow.md)
- [A route that grew passed for a queue](route-that-grows-passes-for-a-queue.md)
- [Jitter passed for a queue](jitter-passes-for-a-queue.md)
- [A link that was too thin for the bytes cost more leases than in 0.7.0](link-too-thin-for-the-bytes-costs-more-leases.md)
- [Slow answers left a worker too few tries to keep its lease](slow-answers-leave-too-few-renewals.md)
- [The answer to a renewal put off the probe for a lost append](answered-renewal-puts-off-a-probe.md)
- [A worker without UDP stayed among gateways that answered only probes](worker-without-udp-stays-among-stuck-gateways.md)
- [A fleet that named no zone spread unevenly](fleet-with-no-zone-spreads-unevenly.md)
- [A crowd was suspended if only its dead gateway took UDP](crowd-is-suspended-if-only-its-dead-gateway-took-udp.md)
- [An idle cluster admitted one worker a second for two minutes](idle-cluster-admits-one-worker-a-second.md)
- [Appends waited at a failed gateway that no probe reached](appends-wait-at-a-failed-gateway-that-no-probe-reaches.md)
- [Bad UDP held appends for seconds beside a sound connection](bad-udp-holds-appends-for-seconds.md)
- [A busy set had its doors called blocked, and clients moved in circles](busy-set-makes-doors-blocked-and-clients-circle.md)
- [The Go client took its own waits for slow answers](client-grows-patient-from-its-own-waits.md)
- [A client stayed at a door that was slow only towards it](client-stays-at-a-door-that-is-slow-only-towards-it.md)
- [Clients kept moving to a gateway that refused their key](clients-keep-moving-to-a-gateway-that-refuses-their-key.md)
- [Appends waited 20 s for a handshake with a hung gateway behind a balancer](clients-wait-20-s-at-a-hung-gateway-behind-a-balancer.md)
- [A zone that lost only its link to the leader's zone lost leases](datagrams-try-the-doors-of-a-cut-off-zone-first.md)
- [A door that could not reach a set held appends for ever](door-cut-from-a-set-hangs-appends-while-healthy.md)
- [A door that was cut off from a quiet set kept its clients](door-cut-off-from-a-quiet-set-keeps-its-clients.md)
- [A door whose link to a set only crawled kept its clients](door-whose-link-to-a-set-crawls-keeps-its-clients.md)
- [A Go client stayed at a silent door while the cluster had no leader](go-client-stays-at-a-silent-door-with-no-leader.md)
- [A client never left a hung door that shared its name with a sound one](name-with-two-addresses-never-leaves-a-hung-door.md)
- [One dead connection hung a gateway's reads](one-dead-connection-hangs-a-gateways-reads.md)
- [One dead connection stopped a gateway's appends](one-dead-connection-stops-a-gateways-appends.md)
- [A quiet TypeScript worker lost its leases after a gateway restarted](quiet-typescript-worker-loses-its-leases-after-a-gateway-restarts.md)
- [Senders that turned slow held up the quick ones of their key](senders-that-turn-slow-delay-quick-ones.md)
- [Three clients tried every door of a zone that was cut off](three-clients-try-every-door-of-a-cut-off-zone.md)
- [Three clients never learned of a restore if one old address was gone](three-clients-wait-for-ever-after-a-restore-with-one-address-gone.md)
- [A door that was over 24 windows late had every bundle refused](very-late-door-has-every-bundle-refused.md)
- [A worker whose large packets were dropped kept its shards, and said nothing](worker-behind-a-small-mtu-keeps-its-shards.md)
- [A worker got too few tries to renew, and too late on its connection](worker-with-only-datagrams-gets-too-few-tries.md)
- [A worker that had only datagrams lost its lease just after an outage](worker-with-only-udp-loses-its-lease.md)
- [Workers stay suspended after a restore at a minority of their addresses](workers-stay-suspended-after-a-restore-at-one-address.md)
- [A zone that lost its link to the leader's waited for its own doors](zone-that-loses-its-link-to-the-leaders-waits.md)

**One thing waited for another**

- [An idle worker in a crowd lost its lease when its datagrams stopped counting](idle-worker-in-a-crowd-loses-its-lease-when-datagrams-stop.md)
- [With no leader, an `AppendStream`'s requests waited out each other](append-stream-waits-ten-seconds-for-each-request.md)
- [A connected worker lost its lease behind two minutes of its own appends](busy-worker-loses-its-lease-after-two-minutes.md)
- [One redial that reached a hung gateway cost a client its leases](one-redial-through-a-load-balancer-costs-all-leases.md)
- [A Go writer was never woken while other leases kept a slow link full](send-starves-behind-first-appends.md)
- [In Python and TypeScript, a slow set delayed the answers for other sets](slow-set-delays-the-answers-for-other-sets.md)

**Steps raced, or came in the wrong order**

- [One lost datagram stopped all of a Go client's appends](lost-datagram-stops-all-of-a-clients-appends.md)

**A bound was missing or wrong**

- [A burst of HTTP or gRPC reads took gigabytes of a door's memory](burst-of-http-reads-takes-a-doors-memory.md)
- [A burst of large appends jammed the gateways' links](burst-of-large-appends-jams-the-gateways-links.md)
- [Concurrent calls of `Changes` took the leader's memory](changes-asked-at-once-take-the-leaders-memory.md)
- [A client with no key could hold all of a door's connections for good](client-with-no-key-holds-all-connections.md)
- [Slow or cut-off senders held a door's room for large frames](cut-off-senders-hold-the-doors-frame-room.md)
- [A door kept a page of memory for each connection that had ever read one](each-reader-keeps-its-page-in-the-door.md)
- [An append stream with gzip was cut off at its 37th unanswered request](gzip-append-stream-breaks-itself.md)
- [Eight HTTP readers took nearly all of a server's cores](http-readers-take-all-cores.md)
- [Idle readers that used gzip made a door refuse everybody's HTTP and gRPC appends](idle-gzip-readers-shut-out-appends.md)
- [Each connection that sent a large append kept up to 9 MiB of a door's memory](large-appends-take-a-doors-memory-for-good.md)
- [After a gateway died, late renewals kept the nodes overloaded](lost-gateway-starts-an-overload-that-feeds-itself.md)
- [One client's small compressed calls filled a door's budget for bodies](one-http-client-shuts-out-all-others.md)
- [One key's connections shut out everyone](one-keys-connections-shut-out-everyone.md)
- [Without UDP, a full uplink ended nearly every Go worker's session](renewals-wait-behind-own-appends-without-udp.md)
- [A client that kept opening silent connections filled a door](silent-connections-fill-a-door.md)
- [One slow answer made `TrySend` refuse the first appends of new leases](slow-answers-refuse-a-leases-first-append.md)
- [Slow senders of large appends delayed quick ones with the same key](slow-senders-delay-quick-ones-of-their-key.md)
- [Eight requests of 7 KB made a server run out of memory](small-requests-take-gigabytes.md)
- [One client's stalled uploads made a door refuse all other HTTP appends](stalled-uploads-shut-out-other-clients.md)
- [Unread lists took a door's memory without bound](unread-lists-take-a-doors-memory.md)

**A library or another system behaved otherwise**

- [The Go client never got the kernel's word on its connections](client-never-asks-the-kernel.md)
- [An error from ICMP ended the reading of datagrams](icmp-error-ends-the-reading-of-datagrams.md)
- [A Java client lost its leases when the doors got new addresses](java-loses-its-leases-when-the-doors-get-new-addresses.md)
- [One hung connection stopped a TypeScript or Python worker's appends](one-hung-connection-stops-appends.md)
- [After any revocation, Python clients behind a balancer lost their leases when a gateway hung](python-loses-leases-behind-a-balancer-after-any-revocation.md)
- [Python waited on a connection that its door had forgotten](python-waits-on-a-connection-that-its-door-has-forgotten.md)

**An error or silence passed for an answer**

- [One answer from another cluster ended all of a client's leases](one-answer-of-another-cluster-ends-all-leases.md)

**A fixed time did not fit**

- [A Go client did not reconnect for 16 s after an earlier outage](client-does-not-reconnect-for-16-s-after-an-earlier-outage.md)
- [After a short stall, a Go client with no UDP waited at a hung door for longer than its lease](client-outwaits-its-lease-at-a-hung-door.md)
- [A client without UDP lost a lease of 3 s when its zone was cut off from the leader's](client-without-udp-loses-a-short-lease-in-a-cut-off-zone.md)
- [A burst of large appends that shared one link never ended](crowd-of-large-appends-never-ends.md)
- [While the first of two name servers was off, restarted servers did not get back together](dead-name-server-splits-the-cluster.md)
- [The Go client never finished an append that needed over a minute on the wire](door-cuts-slow-native-connections.md)
- [Python and TypeScript never finished an append that needed over a minute on the wire](large-append-never-crosses-a-slow-link.md)
- [A large page on a slow link started again for ever](large-page-on-a-slow-link-starts-again-for-ever.md)
- [An outage in which the servers hang ended the leases of running Go clients](long-outage-loses-default-leases.md)
- [After an outage, Python and TypeScript clients lost their leases while they dialled doors that were still off](outage-costs-python-and-typescript-leases.md)
- [A Python read never ended on a slow link](python-read-never-ends-on-a-slow-link.md)
- [Appends over HTTP timed out behind a backlog, and their repeats kept it growing](repeated-http-appends-feed-their-own-backlog.md)
- [A silent gateway was left late after a slow answer](silent-gateway-is-left-late-after-a-slow-answer.md)
- [Three clients renewed too late at a distance](three-clients-renew-too-late-at-a-distance.md)

**Not traced, or not avoidable**

- [A feed over two thin links gets half their rate](feed-over-two-thin-links-gets-half-their-rate.md)

## Closing, cancelling and threads in the clients

**A case was left out**

- [A flush succeeded though an append that was still waiting failed](flush-succeeds-though-a-waiting-append-failed.md)
- [Java's flush succeeded before an earlier send was stored](java-flush-succeeds-before-an-earlier-send-is-stored.md)
- [In Python, closing the client dropped a cancelled append](python-close-drops-a-cancelled-append.md)

**The wrong signal was watched**

- [A close waited for ever while a set was stopped](close-waits-for-ever-while-a-set-is-stopped.md)

**One thing waited for another**

- [A close from a handler hung, or dropped sent events](close-from-a-handler-hangs-or-drops-sent-events.md)
- [`Close` left idle leases held when one handler was slow](close-leaves-idle-leases-held.md)
- [System.exit in a Java callback hung the process](java-exit-from-a-callback-hangs-the-process.md)
- [In Java, a handler that called `System.exit` hung the process](java-exit-from-a-handler-hangs.md)
- [In Python, `close` never returned while a handler waited in `acquire`](python-close-hangs-while-a-handler-awaits-acquire.md)
- [A stalled log kept a worker out after an outage](stalled-log-keeps-a-worker-out-after-an-outage.md)

**Steps raced, or came in the wrong order**

- [Go's Close succeeded, and dropped events that Send had taken](close-succeeds-and-drops-events-that-send-took.md)
- [A close succeeded, and dropped what a producer took meanwhile](close-succeeds-and-drops-what-a-producer-took-meanwhile.md)
- [In Python, a cancelled append could still vanish beside a release, or if it was invalid](python-append-cancelled-before-it-runs-can-still-vanish.md)
- [In Python, an append that was cancelled just after a release vanished](python-cancelled-append-after-release-flushes-ok.md)
- [In Python, a cancelled `append` could vanish while `flush` succeeded](python-cancelled-append-vanishes-and-flush-succeeds.md)
- [A Python producer's cancelled send was stored all the same](python-cancelled-producer-send-is-stored-all-the-same.md)
- [In Python, asking `held` from another thread could suspend the session](python-held-from-another-thread-suspends-the-session.md)
- [In Python, an append that was stored raised `NotStoredError`](python-stored-append-raises-not-stored.md)
- [An aborted TypeScript call said that the client was closed](typescript-abort-loses-to-a-later-close.md)
- [Appends that had to wait were stored out of order](waiting-appends-are-stored-out-of-order.md)

**A bound was missing or wrong**

- [A burst of reads cost a client its leases](burst-of-reads-costs-the-lease.md)
- [A Java worker that ran out of threads kept shards with no handler](java-keeps-shards-with-no-handler-after-threads-run-out.md)
- [In TypeScript, concurrent appends that were each awaited released a healthy lease](typescript-concurrent-appends-release-the-lease.md)
- [In TypeScript, concurrent sends that were each awaited released a healthy lease](typescript-concurrent-sends-release-the-lease.md)

**A library or another system behaved otherwise**

- [A cancelled Send hid a Go producer's failure from Close](cancelled-send-hides-a-producers-failure-from-close.md)
- [A forked Python child could hang on its parent's closed client](forked-python-child-hangs-on-its-parents-closed-client.md)
- [In Java, callbacks ran at the same time, in reverse order, or not at all](java-callbacks-run-together-late-and-backward.md)
- [Java handlers on virtual threads deadlocked on the client's lock](java-handlers-on-virtual-threads-deadlock-on-the-clients-lock.md)
- [In Python, an append that was cancelled before its task ran vanished](python-append-cancelled-before-it-runs-vanishes.md)
- [Python's forked children ignored SIGTERM, and could not connect](python-children-after-a-fork.md)
- [sys.exit in a Python handler dropped what was sent](python-exit-in-a-handler-drops-sent-events.md)
- [The TypeScript client still destroyed one kind of session inside Node's HTTP/2 parser](typescript-destroys-a-session-inside-the-parser.md)

**A fixed time did not fit**

- [A close gave up on events while the cluster was storing them](close-drops-a-producers-events-on-a-healthy-cluster.md)
- [A close gave up on one slow send](close-gives-up-on-one-slow-send.md)

**An older release or its data differed**

- [A copy of a Python event lost its subject and its mark](python-event-loses-its-subject-in-a-copy.md)

## Reads, feeds and groups

**A case was left out**

- [A feed gives events from beyond a gap before it reports the gap](feed-jumps-a-gap-of-a-stream-that-moved.md)
- [A feed passed a lost trim between the parts of a lost run, or before `upgrade finish`](feed-passes-a-lost-trim-in-parts.md)
- [After a vouch that lost a trim, a feed passed the gap with no error](feed-passes-a-lost-trim.md)
- [A group's feed kept a core busy forever after its share lost its lease](feed-spun-after-its-share-lost-its-lease.md)
- [A feed without `--follow` never ended behind a faster writer](feed-without-follow-never-ends-behind-a-faster-writer.md)
- [A group reported handled events as missed after 17 resizes](group-reports-handled-events-as-missed-after-17-resizes.md)
- [A skip did not free a group at a gap while appends went on](group-skip-cannot-pass-a-gap-while-appends-go-on.md)
- [`group skip --trimmed` could not pass a marked gap](group-skip-cannot-pass-a-gap.md)
- [An earlier skip let a group pass a later loss, and a later one did not always](old-skip-lets-a-group-pass-a-later-loss.md)
- [`group peek` named a sound event after a seek, or inside a batch](peek-names-a-sound-event-after-a-seek.md)
- [`group peek` named a sound event for a consumer with its own position](peek-names-a-sound-event-for-a-consumer-with-its-own-position.md)
- [`group peek` showed a good event while the share failed on another](peek-shows-an-innocent-event.md)
- [A pending skip passed a recovery, and left out another event](pending-skip-or-trim-passes-a-recovery.md)
- [A read from the end needed the last event](read-from-the-end-needs-the-last-event.md)
- [After a vouch has lost a trim, a read says "trimmed" for events that one node still has](read-says-trimmed-for-events-that-a-node-holds.md)
- [A read withheld the events before lost ones](read-withholds-the-events-before-lost-ones.md)
- [`group resize` undid an operator's pause](resize-undoes-an-operators-pause.md)
- [A recovery still stopped a subject's reader that had begun at a time](subject-reader-from-a-time-is-still-stopped.md)
- [A recovery stopped the reader of one subject, which had lost nothing](subject-reader-is-told-it-had-lost-events.md)

**State was out of date, or not kept**

- [With no leader, a server that was far behind served no stale read after storage nodes restarted](far-behind-server-serves-no-stale-read-after-storage-restarts.md)
- [After a vouch, one server's feeds left out a whole stream](feed-skips-a-stream-after-a-vouch.md)
- [A read that followed a stream gave an event after its trim](following-read-returns-trimmed-event.md)
- [A change of leader undoes a skip of a gap that a group has not yet passed](leader-change-undoes-a-skip-of-a-gap.md)
- [Readers got events after their trim](readers-of-all-four-clients-get-events-after-their-trim.md)
- [With no leader, a server that had missed an election served no stale read after storage nodes restarted](server-that-missed-an-election-lends-no-ledger.md)
- [A Go consumer got an event after `group skip` of it was confirmed](skipped-event-is-delivered-from-a-page-fetched-ahead.md)
- [With no majority of servers, stale reads stopped once a set's nodes had been restarted](stale-reads-fail-after-storage-restarts-with-no-leader.md)
- [Stale reads failed if the storage nodes stopped just after a merge](stale-reads-fail-if-storage-stops-just-after-a-merge.md)
- [A server that had been down for a while served no stale read of a storage set](stale-reads-fail-on-a-server-far-behind.md)
- [With no leader, a storage node that restarted served no stale read](stale-reads-stop-after-storage-restart.md)
- [A read with `wait_ms` was a stale read in disguise](waiting-read-misses-confirmed-appends.md)
- [A read that was not stale gave trimmed events, and served a revoked key](waiting-read-serves-trimmed-events-and-revoked-keys.md)

**Something was trusted unchecked**

- [A read that resumed with no mark skipped events after a recovery or a restore](read-with-no-mark-skips-events-after-a-recovery.md)
- [After a late halt, a reader of lost events went on with no error](reader-of-lost-events-goes-on-after-a-late-halt.md)
- [A resumed `feed` joined its first event to a half-written line](resumed-feed-glues-an-event-to-a-torn-line.md)
- [A resumed `feed` wrote over its earlier output](resumed-feed-overwrites-its-earlier-output.md)
- [A read with no mark skipped events after a late halt](unmarked-read-skips-after-a-late-halt.md)

**The wrong signal was watched**

- [A group that was just rewound showed a lag of 0](lag-is-zero-after-a-rewind.md)
- [`feed --position-file` into a pipe lost what its reader had taken and not handled](pipe-reader-loses-what-it-had-taken.md)
- [A pipe's reader that died lost what it had taken](pipe-reader-that-dies-loses-what-it-had-taken.md)
- [Reads kept going to a server that could not reach their set](reads-keep-going-to-a-server-that-cannot-reach-their-set.md)
- [Reads of a quiet set stayed on a slow disk](reads-of-a-quiet-set-stay-on-a-slow-disk.md)
- [A sick consumer with its own positions kept its shares](sick-exactly-once-consumer-keeps-its-shares.md)
- [A share that failed slowly at every exactly-once consumer was never reported](slowly-failing-share-is-never-reported.md)

**One thing waited for another**

- [A rewound group took 40 s for a page, since reads of the disk held the readers' turn](a-read-of-the-disk-holds-the-readers-turn.md)
- [A set that was down stopped feeds whose streams had never been in it](dead-set-stops-feeds-of-other-sets.md)
- [A group that had fallen behind was one among the readers of history](late-group-is-one-among-the-readers-of-history.md)
- [Hung reads kept all of a server's turns](hung-reads-keep-all-of-a-servers-turns.md)
- [A read that hung on a server's disk was never given up](read-on-a-hung-disk-is-never-given-up.md)
- [A read waited for a silent set that had none of its events](read-waits-for-a-silent-set-it-does-not-need.md)
- [A read waited for an end that a recovery had lost](read-waits-for-an-end-that-a-recovery-lost.md)
- [A consumer on a thin link was suspended behind its own pages](renewals-wait-behind-own-pages.md)
- [A group that was moved to a time waited for a set that had none of its streams](seek-since-waits-for-a-set-it-does-not-need.md)
- [A stale read from the end needed a majority](stale-read-from-the-end-needs-a-majority.md)

**Steps raced, or came in the wrong order**

- [The export to Kafka let events pass refused ones, and its rule for repeats then dropped those](export-to-kafka-lets-events-pass-refused-ones.md)
- [Feeds that appended to one file garbled each other's events](feeds-that-append-to-one-file-garble-each-others-events.md)
- [A group was split by a pool that it did not read](group-is-split-by-a-pool-that-it-does-not-read.md)
- [A resize whose terminal hung up left the group paused](killed-resize-leaves-the-group-paused.md)
- [A late seek or skip moved a group that was created again](late-seek-or-skip-moves-a-group-that-was-created-again.md)
- [A late seek or skip undid a later seek of its group](late-stamped-seek-undoes-later-seek.md)
- [A pushed page comes just after its trim](pushed-page-comes-just-after-its-trim.md)
- [A Go reader joined a push after its first page, and skipped events](reader-joins-a-push-after-its-first-page.md)
- [A read of one subject from a time failed beside a trim](subject-read-from-a-time-fails-beside-a-trim.md)

**A bound was missing or wrong**

- [A feed on a thin link got up to four pages twice](feed-on-a-thin-link-gets-four-pages-twice.md)
- [A page of small events was over 4 MiB in JSON](json-pages-are-over-4-mib.md)
- [A large group forgot its earlier cursors at a second resize](large-group-forgets-its-cursors-at-a-second-resize.md)
- [Long prefixes of feeds stayed in a server's memory](long-feed-prefixes-stay-in-a-servers-memory.md)
- [With long stream names, the Go client's feed failed for good](long-names-break-the-feed.md)
- [A group that was moved to a time inside a merged run stalled](seek-to-a-time-scans-a-merged-run-many-times.md)
- [A slow reader of a backlog got no position for minutes](slow-reader-of-a-backlog-gets-no-position-for-minutes.md)

**One number or name meant two things**

- [The manual's steps after a recovery made a consumer apply its whole history again](dropped-position-ignores-the-seek-and-applies-events-twice.md)
- [A reader of a stream skipped events after a vouch](follower-skips-events-after-a-vouch.md)
- [`group create` accepted `scans*` for a group that reads `scans`](group-create-accepts-a-wider-prefix.md)
- [A group's holder from before a recovery was told to start again](groups-old-holder-is-told-to-start-again.md)
- [After a vouch, a saved position skipped events that were confirmed later](old-position-skips-events-after-a-vouch.md)
- [After a seal, `group peek` showed a good event in place of the one at fault](peek-shows-an-innocent-event-after-a-seal.md)
- [`pool seek` rewound a whole consumer group](pool-seek-rewinds-a-whole-group.md)
- [Python's read of the last 0 events gave them all](python-read-of-the-last-zero-events-gives-them-all.md)
- [A read from the end skipped events after a recovery](read-from-the-end-skips-events-after-a-recovery.md)
- [A read with no mark skipped events at a trim point](unmarked-read-at-a-trim-point-skips-events.md)

**An error or silence passed for an answer**

- [A feed could not resume into a file that it may not read](feed-cannot-resume-into-a-file-it-may-not-read.md)
- [A feed into a file that it may not read joined an event to a half-written line](feed-joins-an-event-to-a-line-it-may-not-read.md)
- [After `group seek --since`, a group passed over trimmed events with no error](group-skips-trimmed-events-silently-after-seek-since.md)
- [After `group seek --since`, a group passed deleted events with no error](seek-since-passes-trimmed-events-silently.md)

**A fixed time did not fit**

- [A seek or a skip never got a reader past a size rule that kept trimming](seek-and-skip-never-get-past-a-running-size-rule.md)
- [A consumer that slows down inside a page repeats it after a clean recall](slowed-consumer-repeats-a-page-after-a-recall.md)

**An older release or its data differed**

- [A new share beside feed positions of 59b2783 leaves gaps unless it is given `--block-split`](new-share-beside-first-release-positions-leaves-gaps.md)
- [One event with a subject stopped every feed of the last release's Go client](one-subject-stops-the-feeds-of-the-last-release.md)
- [A position of `scans*` was accepted with `scans`](position-accepted-with-another-prefix.md)
- [After a vouch, a position from before `upgrade finish` skipped events](position-from-before-the-upgrade-skips-events-after-a-vouch.md)
- [After the upgrade, every search for a time read all earlier events](read-since-scans-all-events-from-before-the-upgrade.md)
- [A read with no mark skipped events after a recovery at version 5](read-with-no-mark-skips-after-a-recovery-at-version-5.md)
- [During an upgrade, a group that was moved to a time still to come got earlier events](seek-to-a-later-time-during-an-upgrade.md)

**A clock was trusted**

- [A group that was moved to a time still to come got earlier events](group-seek-to-a-later-time-gives-earlier-events.md)
- [After a short outage, a group's next page was longer than the lease](outage-inflates-a-groups-next-page.md)
- [A read or a group that started from a time skipped events after a clock step](read-from-a-time-skips-events-after-clock-step.md)
- [A group that was moved to a time went back to a clock step that had no event](seek-since-goes-back-to-a-clock-step-with-no-event.md)
- [After `group seek --since`, a trim was passed in silence if a clock had stepped back](seek-since-passes-a-trim-behind-a-clock-step.md)
- [A read of one subject from a time dropped events after a clock step](subject-read-from-a-time-drops-events-after-a-clock-step.md)

## Inboxes, sources and examples

**A case was left out**

- [A backlog's age started again with its server](backlog-age-starts-again-with-its-server.md)
- [Unfinished snapshots pushed the only whole one past its size limit](unfinished-snapshots-push-out-the-whole-one.md)
- [A Parquet export that could write no file looked current](export-that-cannot-write-looks-current.md)
- [A paused copy of the export took the bookmark back, and events were exported twice](paused-export-takes-the-bookmark-back.md)
- [After a seek of all its blocks, a pool no longer counted as its inbox's reader](seek-makes-a-pool-forget-its-inbox.md)
- [Any writer could hold another tenant's retention back with a cursor](any-writer-can-hold-retention-back-with-a-cursor.md)
- [A mistyped seek let an age limit delete unhandled events](seek-past-the-end-lets-an-age-limit-delete.md)
- [An empty snapshot replaced a worker's only real one](empty-snapshot-replaces-the-only-real-one.md)
- [`retention list` gave a tenant the names of other tenants' groups](listed-rule-names-other-tenants-groups.md)
- [A backup in one file lacked events that its own readers needed](file-backup-lacks-events-that-its-readers-need.md)
- [`retention remove` let a wider rule delete what readers needed](retention-remove-passes-readers.md)
- [`retention set` missed readers that `trim` found](retention-set-misses-readers-that-trim-finds.md)
- [A position from before the upgrade let a rule pass its group](position-from-before-the-upgrade-lets-a-rule-pass-its-group.md)
- [A position's time ran ahead with several sets](position-is-ahead-of-its-time-with-several-sets.md)
- [A snapshot in an accepted loss stopped its block in silence](snapshot-in-a-gap-stops-its-block-in-silence.md)
- [An HTTP producer with no mark passed a recovery](http-producer-with-no-mark-passes-a-recovery.md)
- [`publish` said that its own lines were left out](publish-says-its-own-lines-were-left-out-at-version-5.md)
- [A `publish` that stopped early counted lines that it had not compared](publish-that-stops-early-counts-uncompared-lines.md)
- [A cursor with `*` skipped items that the source still had](starred-cursor-skips-items-that-the-source-still-has.md)
- [Three clients did not say how to get past a trimmed inbox](trimmed-inbox-error-does-not-give-the-seek.md)
- [A trim of the outbox stopped its block for good](trimmed-outbox-stops-its-block-for-good.md)

**State was out of date, or not kept**

- [After a recovery, `append` said that lost lines were stored](append-says-that-lines-lost-in-a-recovery-are-stored.md)
- [A close was silent if the producer's id was used after the open](close-is-silent-if-the-id-was-used-after-the-open.md)
- [A door kept no checksums after `upgrade finish`](door-keeps-no-checksums-after-upgrade-finish.md)
- [A Go producer confirmed events that a recovery had lost](go-producer-confirms-events-that-a-recovery-lost.md)
- [Lost events that are published again pass for repeats](lost-events-that-are-published-again-pass-for-repeats.md)
- [`publish` counted lines that a recovery had lost](publish-counts-lines-that-a-recovery-lost.md)
- [Readers left the new partitions of a recreated inbox unread](reader-misses-new-partitions-of-a-recreated-inbox.md)
- [A refused partition went on by itself, and skipped the refused items](refused-partition-goes-on-by-itself-once-the-scans-age-out.md)
- [A refused source went on by itself in Java, Python and TypeScript too](refused-source-goes-on-by-itself-in-the-other-three-clients.md)
- [A source that had reused numbers could be resumed in silence](refused-source-is-resumed-in-silence.md)
- [A second read of an inbox under one grant stored events twice](second-inbox-read-of-a-block-stores-events-twice.md)
- [Resuming a source again under one grant stored its items twice](second-resume-of-a-source-stores-items-twice.md)
- [A partition that had stored nothing skipped dropped items in silence](source-with-no-cursor-yet-skips-dropped-items.md)
- [A NATS replica that was behind stopped a sound partition for good](stale-nats-replica-stops-a-sound-partition.md)

**Something was trusted unchecked**

- [`append` stored half a line of a file that was still growing](append-stores-half-a-line-of-a-growing-file.md)
- [Calling Check after a reconnect, as the manual allowed, skipped items](check-after-a-reconnect-misses-reused-numbers.md)
- [A Kafka partition with no block was never read, and nothing said so](kafka-partition-with-no-block-is-never-read.md)
- [The next file with the same header was confirmed, and not stored](next-file-with-the-same-header-is-confirmed-and-not-stored.md)
- [One refused item held back the good events before it](one-refused-item-holds-back-the-good-events-before-it.md)
- [The PostgreSQL worker skipped events after the database was restored](postgres-worker-skips-events-after-the-database-is-restored.md)
- [A producer that stopped among its repeats was never told](producer-that-stops-among-its-repeats-is-not-compared.md)
- [Publishing a growing log stored half a line, and could not go on](publishing-a-growing-log-stores-half-a-line-and-cannot-go-on.md)

**The wrong signal was watched**

- [A Kafka worker whose fetches never arrived kept its partition](kafka-worker-whose-fetches-never-arrive-keeps-its-partition.md)
- [The NATS worker skipped messages when a quiet stream began again](nats-worker-skips-scans-when-a-quiet-stream-begins-again.md)

**One thing waited for another**

- [Publishing over a slow link stalled, and cost a Go worker its leases](publishing-on-a-slow-link-stalls-and-costs-the-lease.md)

**Steps raced, or came in the wrong order**

- [A clean stop skipped inbox events](close-skips-inbox-events-in-python-and-java.md)
- [An inbox's event was skipped if the function caught its cancellation](inbox-event-is-skipped-when-the-function-catches-the-drain.md)
- [An interrupted `publish` or `append` stored half a line](interrupted-publish-stores-half-a-line.md)
- [The NATS worker never started on a stream that was at its limit](nats-worker-never-starts-on-a-stream-that-is-at-its-limit.md)
- [A partition stopped although a worker had run when its last item went](partition-stops-though-a-worker-ran-when-its-last-item-went.md)
- [The Kafka and NATS examples skipped the first items of a source that was created again](recreated-source-is-read-from-the-old-cursor.md)
- [A check from a timer moved a source's cursor back](typescript-check-from-a-timer-moves-the-cursor-back.md)

**A bound was missing or wrong**

- [The NATS example overflowed its connection, and left consumers behind](nats-example-overflows-and-leaves-consumers.md)
- [One aborted transaction slowed the Kafka worker to a few records a second](one-aborted-transaction-slows-the-kafka-worker-to-a-crawl.md)

**A library or another system behaved otherwise**

- [A holder that was lost inside a statement kept its row locked](holder-that-is-lost-inside-a-statement-keeps-the-row-locked.md)
- [The Kafka example skipped scans when a partition began again in the same epoch](kafka-partition-begins-again-in-the-same-epoch.md)
- [The Kafka worker skipped records when a quiet partition began again](kafka-worker-skips-scans-when-a-quiet-partition-begins-again.md)
- [The NATS worker stored JetStream's delete markers as scans](nats-delete-markers-are-stored-as-scans.md)
- [A NATS message with a header named Status stopped its partition](nats-message-with-a-status-header-stops-its-partition.md)
- [The NATS worker lost scans of a stream with interest retention](nats-worker-loses-scans-under-interest-retention.md)
- [The NATS example stalled for a minute when one node of a NATS cluster restarted](nats-worker-stalls-a-minute-after-a-nats-node-restarts.md)
- [The PostgreSQL example stopped for good at an event of 3 kB](postgres-example-stops-for-good-at-a-3-kb-event.md)

**One number or name meant two things**

- [A bare cursor of another inbox was trusted](bare-cursor-of-another-inbox-is-trusted.md)
- [An inbox's reader skipped the events below a cursor that was not its own](inbox-reader-skips-events-below-a-foreign-cursor.md)
- [The Kafka example skipped the first records of a recreated topic](kafka-worker-skips-a-recreated-topic-on-older-brokers.md)
- [A named producer passed a restore](named-producer-passes-a-restore.md)
- [An outbox relayed a lost notice, and skipped a confirmed one](outbox-relays-a-lost-notice-and-skips-a-confirmed-one.md)
- [The manual's cure for a trim stopped a new PostgreSQL worker](postgres-worker-refuses-the-manuals-cure-for-a-trim-after-a-recovery.md)
- [The PostgreSQL worker skipped new events after a recovery](postgres-worker-skips-events-after-a-recovery.md)
- [A publish with no producer was stored twice](publish-without-a-producer-is-stored-twice.md)

**An error or silence passed for an answer**

- [A door published one call again under another producer](door-publishes-again-under-another-producer.md)
- [`publish` counted lost lines if the recovery had lost its key too](publish-counts-lost-lines-if-the-recovery-lost-its-key.md)

**A fixed time did not fit**

- [The Kafka worker never caught up on a slow link](kafka-worker-never-catches-up-on-a-slow-link.md)
- [A PostgreSQL worker that was cut off from the database kept its lease](postgres-worker-that-cannot-reach-the-database-keeps-its-lease.md)

**An older release or its data differed**

- [Events that were lost before version 6 pass for repeats](events-that-were-lost-before-version-6-pass-for-repeats.md)
- [No publish without a producer suited both releases](no-publish-without-a-producer-suits-both-releases.md)
- [A producer that was opened before the upgrade passed a recovery](producer-opened-before-the-upgrade-passes-a-recovery.md)
- [A producer passed a recovery that had lost `upgrade finish`](producer-passes-a-recovery-that-lost-the-upgrade.md)

**Not traced, or not avoidable**

- [A cursor that is the program's own number skips items if the source uses numbers again](own-bare-number-skips-reused-numbers.md)
- [A source that reused numbers and then dropped them was resumed](source-that-reuses-numbers-and-drops-them-is-resumed.md)

## Consensus and membership

**A case was left out**

- [One crash while a cluster grew lost confirmed events](crash-while-growing-loses-events-with-no-bad-disk.md)
- [An id that was never a member was refused as removed](id-that-was-never-a-member-is-retired.md)
- [A long absent server and one lost disk lost confirmed events](long-absent-server-and-one-lost-disk-lose-confirmed-events.md)
- [`member remove`, run again, never said that the server could be stopped](member-remove-run-again-never-says-can-be-stopped.md)
- [`member replace` made the cluster need both zones](member-replace-makes-the-cluster-need-both-zones.md)
- [`member remove` left no majority with disk space](removal-leaves-a-full-server-and-stops-appends.md)
- [Servers could disagree at the limit of 4 GiB of names](servers-disagree-at-the-limit-of-names.md)
- [After growing to five servers, a snapshot replaced the last copy of confirmed events](snapshot-replaces-the-last-copy-after-growing.md)
- [The zone check counted a server that did not vote](zone-check-counts-a-server-that-does-not-vote.md)

**State was out of date, or not kept**

- [A server whose witness folder was removed stopped when it won an election](removed-witness-folder-stops-the-next-leader.md)
- [A leader that woke from a pause made storage nodes take their ledger back](woken-leader-sends-an-old-ledger-under-the-new-term.md)

**Something was trusted unchecked**

- [A founder with other members confirmed appends on two of five servers](founders-with-different-members-commit-on-a-minority.md)
- [A server founded with other members split the cluster](founders-with-different-members-split-the-cluster.md)
- [A server that was founded with only itself confirmed appends alone](lone-founder-confirms-appends-alone.md)
- [`member remove` succeeded for a mistyped id](member-remove-succeeds-for-a-mistyped-id.md)
- [`member replace` by a present voter only shrank the cluster](member-replace-by-a-present-voter-only-shrinks-the-cluster.md)
- [Servers founded with different drift bounds lost confirmed appends](servers-founded-with-different-drift-lose-appends.md)

**The wrong signal was watched**

- [With one far server, a leader whose entries did not arrive was never replaced](far-server-keeps-a-stalled-leader.md)
- [Large appends kept a leader that gateways could not reach](large-appends-keep-a-cut-off-leader.md)
- [The lead moved into a zone with a wrong MTU](lead-moves-into-a-zone-with-a-wrong-mtu.md)
- [A leader behind a wrong MTU led on if no bundle reached it](leader-behind-a-wrong-mtu-leads-on-if-no-bundle-reaches-it.md)
- [A leader that was cut off from a drained set never handed over](leader-cut-from-a-drained-set-never-hands-over.md)
- [A leader that could not reach a set stopped it for all doors](leader-cut-from-a-set-stops-it-for-good.md)
- [A leader that turned slow during a lasting surge was excused for good](leader-slow-since-a-surge-is-excused-for-good.md)
- [A leader that could open no connection stopped the sets for good](leader-that-can-open-no-connection-stops-the-sets-for-good.md)
- [A leader whose entries did not arrive led on](leader-that-cannot-send-entries-leads-on.md)
- [A leader that no gateway reached led on, and ended all leases](leader-that-no-gateway-reaches-leads-on-and-ends-all-leases.md)
- [A leader whose ledger reached no node stopped all reads of a set](leader-whose-ledger-reaches-no-node-stops-all-reads.md)
- [A leader whose own link crawled kept the lead](leader-with-a-crawling-link-keeps-the-lead.md)
- [The leadership went home to a server that could not reach a set](leadership-goes-home-to-a-server-that-cannot-reach-a-set.md)
- [One changed byte left a follower without entries for good](one-changed-byte-stalls-a-follower-for-good.md)
- [A server stayed cut off long after its port was open again](server-stays-cut-off-after-its-port-opens-again.md)
- [Under light load, a leader that was short of CPU was never replaced](throttled-leader-is-not-replaced.md)
- [Two servers of a stalled zone passed the lead to each other](two-servers-of-a-stalled-zone-pass-the-lead-to-each-other.md)

**One thing waited for another**

- [A learner that could not copy kept sound ones from voting](a-stuck-learner-blocks-sound-ones.md)
- [A lone server never cut its log while an added server had not started](absent-new-server-keeps-the-log-from-being-cut.md)
- [A hung record stopped the log at a change of members](hung-record-stops-the-log.md)
- [A learner whose copy was stuck, and that reported nothing, held up the others](learner-stuck-with-no-problem-blocks-others.md)
- [While the archive was down, no added server voted](no-new-voter-while-the-archive-is-down.md)
- [A server whose log was not read hung at the next election](unread-log-stops-the-cluster.md)

**Steps raced, or came in the wrong order**

- [An interrupted `found` could not be run again](interrupted-found-cannot-be-run-again.md)
- [A rolling restart of far gateways moved the lead](restart-of-far-gateways-moves-the-lead.md)

**A library or another system behaved otherwise**

- [A server stayed cut off on a system without TCP_USER_TIMEOUT](server-stays-cut-off-without-tcp-user-timeout.md)

**One number or name meant two things**

- [A second founding passed for the old cluster](founding-again-passes-for-the-old-cluster.md)

**An error or silence passed for an answer**

- [A log entry that does not parse is passed over in silence](entry-that-does-not-parse-is-passed-over.md)
- [A leader whose data folder was gone stopped all appends, and was called full](leaders-deleted-folder-is-called-full-and-stops-appends.md)

**A fixed time did not fit**

- [A node over 250 ms from the leader never answered its poll](far-node-never-answers-its-poll.md)
- [Far zones elected a leader by its id, and not by the operator's preference](far-zones-elect-by-id-and-not-by-preference.md)
- [A handover failed once the round trip had grown](handover-fails-once-the-round-trip-has-grown.md)
- [One gateway's past fault kept a leader that no gateway reached](one-gateways-past-fault-keeps-a-cut-off-leader.md)
- [One large append on crawling links does not end](one-large-append-on-crawling-links-does-not-end.md)
- [One large append on slow links between servers never ended](one-large-append-on-slow-server-links-never-ends.md)

**Not traced, or not avoidable**

- [A zone that receives nothing delays appends](zone-that-receives-nothing-delays-appends.md)

## Recovery from old disks

**A case was left out**

- [A corrected vouch succeeded, and the key and the rule came back](corrected-vouch-still-revives-keys-and-rules.md)
- [A server that was enrolled and never added kept the cluster down after a power cut](enrolled-but-never-added-server-stops-every-recovery.md)
- [A cluster that was halting answered reads and confirmed publishes](halting-cluster-answers-reads-and-publishes.md)
- [The options of a vouch were dropped in silence](late-options-of-a-vouch-are-dropped.md)
- [Numbers were used again though a newer set knew better](numbers-are-reused-though-a-newer-set-knows-better.md)
- [A record that was not kept went unnoticed](record-that-is-not-kept-goes-unnoticed.md)
- [A recovery cut a restore's wait short](recovery-cuts-a-restores-wait-short.md)
- [A recovery set a punched run aside, with events that nobody had trimmed](recovery-sets-a-punched-run-aside.md)
- [A recovery sets all of a damaged run aside](recovery-sets-all-of-a-damaged-run-aside.md)
- [A server stayed for good in an epoch that never committed](server-stays-in-an-epoch-that-never-committed.md)
- [With two of three folders empty, the cluster went on from a stale log](two-empty-disks-and-a-lagging-server-reuse-numbers.md)
- [Two old disks of five brought back the earlier members](two-old-disks-of-five-bring-back-the-old-members.md)
- [A vouch dropped all commits behind a damaged entry, and did not say so](vouch-drops-commits-behind-a-damaged-entry.md)
- [A vouch lapsed beside a damaged server](vouch-lapses-beside-a-damaged-server.md)

**State was out of date, or not kept**

- [Numbers were used again when all servers rebooted on old disks](all-disks-go-back-and-lose-their-witnesses.md)
- [One disk from before a change of members formed the earlier cluster](disk-from-before-a-change-of-members-forms-the-earlier-cluster.md)
- [A disk from the time of one server led alone](disk-from-the-time-of-one-server-leads-alone.md)
- [An idle set never saved the commits that it had seen](idle-set-never-saves-the-commits-it-has-seen.md)
- [A lapsed or corrected vouch lived on in a damaged server](lapsed-vouch-lives-on-in-a-damaged-server.md)
- [A late halt cost another stream the events that both histories had](late-halt-leaves-earlier-events-only-in-abandoned.md)
- [After a vouch that lost a trim of archived events, the status was healthy](lost-trim-in-the-archive-is-not-reported.md)
- [An old disk retired the ids of live members](old-disk-retires-live-members.md)
- [One old disk and two replaced servers formed the old cluster again](one-old-disk-and-two-replaced-servers-form-the-old-cluster.md)
- [A power cut took the last commits from the records](power-cut-takes-the-last-commits-from-the-records.md)
- [A record was never opened again after its disk had failed](record-is-never-opened-again.md)
- [A recovery forgot a long lease if the records had gone back](recovery-forgets-a-long-lease-with-the-records.md)
- [A recovery set the sound runs of a removed set aside](recovery-sets-a-guest-sets-runs-aside.md)
- [A recovery waited for an hour that `reopen` had ended](recovery-waits-an-hour-that-reopen-had-ended.md)
- [A restarted node of an empty set hid the commits that it had seen](restarted-node-of-an-empty-set-hides-the-commits-it-has-seen.md)
- [After one start on old disks, the right ones were refused for good](right-disk-is-refused-after-a-start-on-an-old-one.md)
- [A second recovery cut the wait that `reopen` had lengthened](second-recovery-cuts-the-wait-that-reopen-lengthened.md)
- [Storage nodes that crash forget the last commits](storage-nodes-forget-the-last-commits.md)
- [A loss of the last second went unnoticed](storage-nodes-forget-the-last-second-and-a-number-is-reused.md)
- [A vouch counted a majority of the earlier members](vouch-counts-a-majority-of-earlier-members.md)
- [The vouch of an absent server started a later recovery](vouch-of-an-absent-server-starts-a-later-recovery.md)

**Something was trusted unchecked**

- [A guessed fork let a lost trim delete confirmed events](guessed-fork-deletes-confirmed-events.md)
- [A second leader skipped the check for lost commits](next-leader-skips-the-inquiry.md)
- [Storage nodes followed a log that had gone back with no vouch](nodes-follow-a-log-that-has-gone-back.md)
- [A vouch during the copy threw away the freshest log](vouch-during-the-copy-drops-the-freshest-log.md)

**One thing waited for another**

- [A hung record kept a longer lease out of the witness](hung-record-keeps-a-lease-out-of-the-witness.md)
- [A hung record kept a server from stopping](hung-record-keeps-a-server-from-stopping.md)
- [A recovery never ended if the archive was gone for good](recovery-never-ends-if-the-archive-is-gone.md)
- [After a recovery, no set takes appends while the archive is down](recovery-takes-no-appends-while-the-archive-is-down.md)

**Steps raced, or came in the wrong order**

- [A gateway halted the cluster again once its right disks were back](gateway-halts-the-right-disks-after-a-halt.md)
- [A power cut just after `upgrade finish` can leave the cluster waiting for a removed server](power-cut-just-after-upgrade-finish-waits-for-a-removed-server.md)
- [A witness that survived did not protect the last append](witness-misses-the-last-append.md)

**One number or name meant two things**

- [An append under a grant that a vouch had lost was told that it was stored](append-under-a-lost-grant-is-told-stored.md)
- [A node's fork passed the start of a lost epoch](fork-passes-a-lost-epoch.md)
- [A gateway followed a log that had gone back](gateway-follows-a-log-that-has-gone-back.md)
- [A history that a vouch had given up replaced the new one](given-up-history-overwrites-the-new-one.md)
- [Disks of an epoch that was given up passed for the latest](halt-misses-a-later-recovery.md)
- [A halted log outranked the right disks](halted-log-outranks-the-right-disks.md)
- [A deposed leader's uncommitted entries passed for a later commit](long-tail-of-a-deposed-leader-passes-the-witnesses.md)
- [The record of an absent server demanded a second recovery](record-of-an-absent-server-demands-a-second-recovery.md)
- [A recovery gave a lost outage key's id to another key](recovery-gives-an-outage-keys-id-to-another-key.md)
- [Two histories got the same term after repeated vouches](repeated-vouches-outrun-the-clock.md)
- [A server that returned after a recovery was said to be founded wrongly](returning-server-is-said-to-be-founded-wrongly.md)
- [A recovery did not hear a server that had been removed and added again](reused-id-is-not-heard.md)
- [Sessions outlived a vouch that had lost part of their history](sessions-outlive-a-vouch-that-lost-their-history.md)
- [After a start with another witness folder, sound disks counted as lost](start-by-hand-makes-sound-disks-count-as-lost.md)

**An error or silence passed for an answer**

- [A failed read at one start cut a lone server's log for good](failed-read-at-a-start-cuts-a-lone-servers-log-for-good.md)
- [A failed read at a start made a server overwrite its last append](failed-read-at-a-start-overwrites-the-last-confirmed-append.md)
- [A failed read lost the token floor in the record](failed-read-loses-the-token-floor.md)
- [One failed read of the record needed a recovery](failed-read-of-the-record-needs-a-recovery.md)
- [Numbers were used again if the storage nodes booted a little later](numbers-are-reused-if-storage-nodes-boot-five-seconds-late.md)
- [Old data folders on new machines passed for a power cut](old-data-folders-on-new-machines-pass-for-a-power-cut.md)
- [Servers ran without a record, and old disks formed the earlier cluster](old-disks-form-the-earlier-cluster-when-no-record-could-be-made.md)
- [A recovery beside an unmounted share lost archived events](recovery-beside-an-unmounted-share-loses-archived-events.md)
- [One unreadable sector kept a node's history out of use after a recovery](unreadable-sector-keeps-a-node-out-after-a-recovery.md)
- [A vouch that was never needed started a recovery much later](unused-vouch-starts-a-recovery-much-later.md)
- [A recovery ignored the record of a server with no data](vouch-ignores-the-record-of-an-empty-server.md)
- [The witness did not reveal a disk that went back to just after its founding](witness-ignores-a-rollback-to-the-founded-disk.md)

**A fixed time did not fit**

- [Servers on old disks stopped asking before a gateway had noticed their reboot](inquiry-ends-before-dead-links-time-out.md)
- [A storage node that answered slowly was not heard after a reboot](slow-node-is-not-heard-after-a-reboot.md)
- [Storage nodes that booted late let a number be used again](storage-nodes-that-boot-late-let-a-number-be-reused.md)

**An older release or its data differed**

- [Copies of data folders from before the upgrade passed for a power cut](copies-from-before-the-upgrade-pass-for-a-power-cut.md)
- [An old disk did without a server that a leader of b4c77bc had added again](earlier-leader-adds-a-retired-id-again.md)
- [A history that version 3 had given up could pass without being compared](history-of-version-3-passes-uncompared.md)
- [A history that version 3 had given up returned at the first start](history-that-version-3-gave-up-returns.md)
- [A lost run of format 1 that ended just past the log's end was trusted](lost-run-of-format-1-is-trusted.md)
- [A node that had missed a vouch of 0.4.0 halted the cluster](node-that-missed-an-earlier-vouch-halts-the-cluster.md)
- [A vouch by the command of 0.4.0 revoked all keys without a word](vouch-by-the-earlier-command-silently-revokes-all-keys.md)
- [A vouch for a server of 0.4.0 ignored its options](vouch-for-an-old-server-is-not-refused-and-revives-a-key.md)
- [A vouch for a server of 0.5.0 could stop a cluster that was being upgraded](vouch-for-an-old-server-stops-the-cluster.md)
- [A witness of 0.5.0 counted as knowing the leases](witness-of-the-earlier-release-counts-as-knowing-the-leases.md)

**A clock was trusted**

- [Tokens went down after a second recovery with a slow clock](tokens-go-down-after-a-second-recovery-with-a-slow-clock.md)

**Not traced, or not avoidable**

- [Numbers are used again if all disks and records go back](all-disks-and-records-go-back.md)
- [Disks that go back, and what no rule can notice](disks-that-go-back-leave-no-sign.md)
- [After a power cut, two good servers wait for the third](majority-waits-for-one-dead-server-after-reboot.md)
- [An old disk with its old record forms the earlier cluster](old-disk-and-record-form-the-earlier-cluster.md)

## Storage sets and disk space

**A case was left out**

- [A cancelled removal left the nodes of its host unready](cancelled-removal-leaves-nodes-unready-for-good.md)
- [A full disk on the leader alone stopped all appends](full-disk-on-the-leader-stops-all-appends.md)
- [`set remove` said that it copied to the servers, and did not](remove-says-copying-to-the-servers-and-is-not.md)
- [`set remove` said to delete nodes that held another set](remove-says-delete-nodes-that-hold-another-set.md)
- [`member replace` freed servers that held the only copies of a set](servers-can-be-stopped-though-they-hold-a-sets-only-copies.md)

**State was out of date, or not kept**

- [A storage node that was cut off said that it was ready](cut-off-storage-node-says-ready.md)
- [A full node that was restarted never freed its trimmed runs](restarted-full-node-never-frees-trimmed-runs.md)
- [A run from before a restart counted toward a seal unchecked](unchecked-run-counts-toward-a-seal.md)

**Something was trusted unchecked**

- [A foreign subfolder stopped a node from starting](a-subfolder-in-spare-stops-the-node-from-starting.md)
- [A replacement freed the only server that could reach the archive](replace-frees-the-only-server-that-reaches-the-archive.md)
- [A spare file with a bad block failed one run after another](spare-with-a-bad-block-fails-every-run.md)

**The wrong signal was watched**

- [`set replace` dropped a whole node while the archive was down](replace-drops-a-sound-node-when-the-archive-is-down.md)

**One thing waited for another**

- [A follower whose log filled its disk stayed stuck](follower-whose-log-fills-its-disk-stays-stuck.md)
- [A follower with less room than one write stayed stuck](follower-with-less-room-than-one-write-stays-stuck.md)
- [A full follower never recovered after a trim](full-follower-never-recovers-after-a-trim.md)
- [Paced sorts let a follower's log fill its disk for good](paced-sorts-fill-a-followers-disk.md)
- [During `set replace`, appends wait for the whole copy if the old node and one other fail](replacement-stops-appends-after-two-failures.md)
- [A stopped set that was being removed held up its host's replacement](stopped-guest-keeps-a-hosts-replacement-from-ending.md)
- [Trims freed nothing once another program had taken every byte](trims-free-nothing-on-a-disk-with-no-free-byte.md)

**Steps raced, or came in the wrong order**

- [Commands gave up nodes that held a removed set's only copies](cancel-names-too-few-nodes-and-a-set-is-lost.md)

**A bound was missing or wrong**

- [One burst kept all later runs from their second merge](burst-keeps-later-runs-from-merging.md)
- [Events that compress well stopped appends on a disk that was nearly empty](compressible-events-stop-appends-on-an-empty-disk.md)
- [Failed syncs used up a storage node's open files](failed-syncs-use-up-a-storage-nodes-open-files.md)
- [An archive that refused writes passed for a slow one](failing-uploads-pass-for-a-slow-archive.md)
- [The last few appends kept a follower below its reserve](last-appends-keep-a-follower-below-its-reserve.md)
- [The log stopped for lack of an inode](log-stops-for-lack-of-an-inode.md)
- [A merge of events with subjects filled the disk, over and over](merge-of-events-with-subjects-fills-the-disk.md)
- [A node that cannot keep up with merging piles up runs](node-that-cannot-merge-piles-up-runs.md)
- [Sending one event to many streams ate the reserve](one-event-sent-to-many-streams-eats-the-reserve.md)
- [Renewals could use up the reserve](renewals-use-up-the-reserve.md)
- [Servers with no free inodes stopped renewals, and the status blamed hung disks](servers-with-no-free-inodes-stop-renewals-and-blame-the-disk.md)
- [Two removals together filled the servers' disks](two-removals-fill-the-servers-disks.md)

**An error or silence passed for an answer**

- [A storage node took a file that it failed to read for a missing one](failed-read-of-a-small-file-passes-for-a-missing-one.md)
- [A node that was paused while it was replaced never put the last copy back](replaced-node-never-puts-back-the-last-copy.md)

**A fixed time did not fit**

- [A long job began again whenever one call to a disk took over 5 s](long-job-begins-again-at-each-stall.md)

**An older release or its data differed**

- [Runs of format 1 that servers shortened differently overlap](shortened-runs-of-format-1-overlap.md)

## Damage and accepted losses

**A case was left out**

- [A damaged run anywhere made an accepted loss trim streams instead of leaving gaps](a-damaged-block-elsewhere-turns-gaps-into-trims.md)
- [`set accept-loss` deleted events that an earlier object in the archive had](accept-loss-deletes-events-that-an-earlier-object-in-the-archive-has.md)
- [`accept-loss` deleted events of which each had two sound copies](accept-loss-deletes-events-with-sound-copies.md)
- [`set accept-loss` did not search a former server's Raft log](accept-loss-does-not-search-a-former-servers-log.md)
- [A run was given up though its index was damaged in another place on each node](accept-loss-gives-up-a-run-whose-indexes-are-damaged.md)
- [`set accept-loss` ignored a running former node if a newer server led](accept-loss-ignores-a-former-node-if-a-newer-server-leads.md)
- [`set accept-loss` ignored a former node's bundles of a lost object](accept-loss-ignores-a-former-nodes-bundles-of-a-lost-object.md)
- [`set accept-loss` ignored a former node's runs from before a merge](accept-loss-ignores-a-former-nodes-runs-from-before-a-merge.md)
- [`set accept-loss` ignored a running former node with TLS](accept-loss-ignores-a-running-former-node-under-tls.md)
- [`set accept-loss` ignored a running former node if that was a server](accept-loss-ignores-a-running-former-server.md)
- [`set accept-loss` gave up events that the nodes of another set held](accept-loss-ignores-copies-on-nodes-of-another-set.md)
- [`set accept-loss` passed over stray copies of one set if another had a loss](accept-loss-ignores-stray-copies-when-another-set-is-harmed.md)
- [`set accept-loss` ignored the bundles of a former node](accept-loss-ignores-the-bundles-of-a-former-node.md)
- [`set accept-loss` ignored the old version of an overwritten object](accept-loss-ignores-the-old-version-of-an-overwritten-object.md)
- [After a vouch, `accept-loss` deleted a stream that a sound object still held](accept-loss-overlooks-a-rewritten-object-after-a-vouch.md)
- [`set accept-loss` deleted intact events if the lost ones were sealed](accept-loss-trims-streams-whose-lost-events-were-sealed.md)
- [A damaged entry was not repaired if the other servers had begun from a snapshot](damaged-entry-is-not-repaired-from-refilled-servers.md)
- [A damaged snapshot was not repaired if the peers' snapshots were a few entries older](damaged-snapshot-of-a-new-server-is-not-repaired.md)
- [A dry run of `set accept-loss` said that nothing was lacking while reads waited](dry-run-says-nothing-is-lost-while-reads-wait.md)
- [`set accept-loss` refuses an object that was uploaded and not yet committed](accept-loss-refuses-an-uncommitted-object.md)
- [A lost object with no index holds up a replacement](lost-object-with-no-index-holds-up-a-replacement.md)
- [An archive that was put back ended a chain of backups](put-back-archive-ends-a-chain-of-backups.md)
- [A lost object and one bad block cost a node's whole copy](lost-object-and-one-bad-block-cost-the-whole-copy.md)
- [A lost object stays in the ledger after its loss is accepted](lost-object-stays-in-the-ledger-after-accept-loss.md)
- [A merge crosses the edge of a lost object](merge-crosses-the-edge-of-a-lost-object.md)
- [One lost run costs a stream its earlier events if it moved during that run](lost-run-of-a-moved-stream-deletes-its-earlier-events.md)
- [An object with a damaged index is never repaired](object-with-a-damaged-index-is-never-repaired.md)
- [After a vouch, an append that was never confirmed cost its stream all its confirmed events](old-log-commits-an-entry-with-no-bundle.md)
- [One bit in an object's footer cost all its events](one-bit-in-an-objects-footer-costs-all-its-events.md)
- [One bit in an index cost a lone server the whole run](one-bit-in-the-subject-index-costs-a-lone-server-the-run.md)
- [A torn sector of an unconfirmed write stopped a lone server for good](torn-sector-of-an-unconfirmed-write-stops-a-lone-server-for-good.md)

**State was out of date, or not kept**

- [`set accept-loss` deleted bundles that had no verdict](accept-loss-deletes-bundles-that-have-no-verdict.md)
- [`set accept-loss` gave up a window whose bundles a sound disk still had](accept-loss-gives-up-a-window-that-a-node-holds.md)
- [`set accept-loss` deleted sound events because one node had old indexes](accept-loss-trusts-a-stale-index.md)
- [Earlier indexes on all nodes hide a lost object from `set accept-loss`](all-nodes-with-earlier-indexes-hide-a-lost-object.md)
- [One node's earlier index hid a lost object from `set accept-loss`](earlier-index-hides-a-lost-object.md)
- [A lone server never read an entry again after a failed read](lone-server-never-reads-an-entry-again-after-a-failed-read.md)
- [A repaired run was still read from its damaged file](repaired-run-is-still-read-from-its-damaged-file.md)

**Something was trusted unchecked**

- [`set accept-loss` gave up a stream that no dry run had listed](accept-loss-gives-up-a-stream-that-no-dry-run-listed.md)
- [`set accept-loss` did not say what it would delete](accept-loss-gives-up-more-than-it-listed.md)
- [`set accept-loss` said that nothing was lost while no node had read the damage](accept-loss-misses-damage-that-nobody-has-read.md)
- [`set accept-loss` missed the damage that kept a set from being refilled](accept-loss-misses-damage-that-stops-the-copy.md)
- [A bit that flipped in one server's memory during a merge changed an event on every server](bit-flip-in-a-merge-reaches-every-copy.md)
- [A disk that came back after `set accept-loss` never merged again](disk-back-after-accept-loss-never-merges.md)
- [`verify` passed a copy that nobody had read](verify-passes-a-copy-that-nobody-read.md)
- [`verify` passed a damaged object](verify-passes-a-damaged-object.md)
- [`verify` passed without an archived object](verify-passes-without-an-archived-object.md)

**One thing waited for another**

- [`set accept-loss` and `set replace` waited for each other if a bundle or a run was lost](accept-loss-is-refused-while-a-gone-node-is-replaced.md)
- [A former node that had missed an erasure could not give its copy](former-node-that-missed-an-erasure-cannot-give-its-copy.md)
- [A lost object and a dead storage node blocked each other](lost-object-and-dead-storage-node-block-each-other.md)
- [A new node kept its runs from `accept-loss`](new-node-keeps-its-runs-from-accept-loss.md)
- [`set replace` could still wait while an archived object was lost](new-node-misses-the-change-beside-a-lost-object.md)
- [`set replace` waited while an archived object was lost](set-replace-waits-while-an-object-is-lost.md)
- [`verify` never ended if a server's disk hung](verify-never-ends-if-a-servers-disk-hangs.md)

**Steps raced, or came in the wrong order**

- [`set accept-loss` nearly always failed while any shard took appends](accept-loss-fails-while-appends-go-on.md)
- [One operator's dry run widened what another gave up](dry-run-widens-anothers-consent.md)

**A bound was missing or wrong**

- [A loss of more than 524,288 unsealed events trimmed a stream from its start](large-gap-trims-from-the-start.md)
- [A lost object had the archive listed many times a second](lost-object-has-the-archive-listed-without-pause.md)
- [`set accept-loss` gave up bundles whose verdicts had found no room](outage-that-is-over-keeps-the-next-window-from-being-saved.md)
- [`verify` took gigabytes on every server, even for shards that were gone](verify-takes-gigabytes-for-shards-that-are-gone.md)

**A library or another system behaved otherwise**

- [One bad sector was read thousands of times](one-bad-sector-is-read-thousands-of-times.md)

**One number or name meant two things**

- [`set accept-loss` counted the events of a history that the log had lost](accept-loss-surveys-the-ledger-of-a-lost-history.md)
- [A dry run widened the consent of all who shared its key](dry-run-widens-the-consent-of-all-who-share-its-key.md)

**An error or silence passed for an answer**

- [`set accept-loss` did not ask a former node that was down](accept-loss-does-not-ask-a-former-node-that-is-down.md)
- [`set accept-loss` gave up a former node's whole run for one bit](accept-loss-gives-up-a-former-nodes-whole-run-for-one-bit.md)
- [`set accept-loss` took a refused listing for no other folder](accept-loss-takes-a-refused-listing-for-no-folder.md)
- [`set accept-loss` took a missed poll for an earlier release](missed-poll-passes-for-an-earlier-release.md)
- [A run was not pieced together if its bad sectors gave errors](run-with-unreadable-sectors-is-not-pieced-together.md)
- [An object that was cut short could not be given up](short-object-cannot-be-given-up.md)

**A fixed time did not fit**

- [A node that restarted every few minutes never checked its runs](node-that-restarts-every-few-minutes-never-checks-its-runs.md)

**An older release or its data differed**

- [`set accept-loss` did not know a node that left before the upgrade](accept-loss-does-not-know-a-node-that-left-before-the-upgrade.md)
- [A loss during an upgrade cannot be accepted while a machine is gone](loss-during-an-upgrade-cannot-be-accepted.md)
- [`verify` said that sound servers differed, just after they had opened data of version 1](verify-says-that-servers-differ-just-after-version-1.md)

**Not traced, or not avoidable**

- [A lone server took a damaged end of its log for a torn write](lone-server-drops-a-zeroed-log-tail.md)

## Trims, retention and erasure

**A case was left out**

- [After a recovery, an erasure said to delete the last copy of some events](erasure-says-to-delete-the-last-copy.md)
- [An erasure waited out `--archive-after`](erasure-waits-out-archive-after.md)
- [After a lost trim, a node may be unable to merge the runs of a stream that left its set and came back](mixed-parts-of-a-moved-stream-never-merge.md)
- [After an erasure, a plain trim needed the right to list versions](plain-trim-deletes-versions.md)
- [A size rule kept one byte too many of a stream in two sets](size-rule-across-sets-keeps-too-much.md)

**State was out of date, or not kept**

- [The scrub kept a run open after an erasure had replaced it](scrub-keeps-an-erased-run-open.md)

**Something was trusted unchecked**

- [An erasure of one stream deleted the last copy of another's events](erasure-deletes-other-streams-abandoned-events.md)
- [A node that had left a set erased the only copy of its events](left-node-erases-the-only-copy.md)
- [After a vouch has lost a trim, a merge deletes the last copy of its events](merge-replaces-the-last-copy-after-a-lost-trim.md)
- [A leader with no share mounted ended an erasure early](unmounted-leader-ends-erasure-early.md)

**The wrong signal was watched**

- [A run that was trimmed in a regular pattern freed no space](regular-trims-are-never-reclaimed.md)

**One thing waited for another**

- [An erasure waited for a bucket that took no upload](erasure-waits-for-a-bucket-that-takes-no-upload.md)
- [An erasure waited for a damaged object that was never committed](erasure-waits-for-a-damaged-object-that-was-never-committed.md)
- [An erasure waited for a run that had only been replaced](erasure-waits-for-a-run-that-was-replaced.md)
- [Later erasures starved an earlier one](later-erasures-starve-an-earlier-one.md)
- [A silent bucket delayed size rules](silent-bucket-delays-size-rules.md)
- [A silent bucket stopped all age rules of a set](silent-bucket-stops-all-age-rules.md)

**Steps raced, or came in the wrong order**

- [Rules that changed more often than a sweep takes stopped retention](frequent-rule-changes-stop-all-retention.md)
- [A late or a stray upload kept erased events](late-or-stray-upload-keeps-erased-events.md)
- [A late copy of a command with no stamp deleted events, or undid a later command](late-unstamped-command-takes-effect.md)
- [A paused door put erased bytes on disk again](paused-door-writes-erased-bytes-again.md)
- [A removed server put erased events back into the archive](removed-server-uploads-erased-run.md)
- [`retention remove` did not withdraw a rule that was still on its way](retention-remove-leaves-a-late-rule-alive.md)

**A bound was missing or wrong**

- [An erasure copied the archive onto the leader's disk](erasure-of-archive-fills-leaders-disk.md)
- [A trim of archived events filled the leader's disk](trim-of-archived-events-stops-appends.md)
- [Trims and revokes with no stamp were refused for good on a busy cluster](unstamped-trims-and-revokes-are-refused-for-good.md)

**A library or another system behaved otherwise**

- [No erasure ended on a bucket of Garage](erasure-never-ends-on-garage.md)
- [A very long retention was listed as negative or short](long-retention-is-listed-as-negative-or-short.md)
- [An erasure ended though a suspended bucket of MinIO kept old versions](suspended-minio-bucket-keeps-erased-events.md)
- [A bucket with suspended versioning kept erased events](suspended-versioning-keeps-erased-events.md)
- [Versioning that was turned on later stopped erasures and moves](versioning-turned-on-later-stops-erasures-and-moves.md)

**One number or name meant two things**

- [After a vouch, an erasure skipped the storage nodes](erasure-after-a-vouch-skips-the-storage-nodes.md)
- [An erasure committed an object that a lost trim had rewritten](erasure-commits-an-object-of-a-lost-trim.md)
- [After a vouch, an erasure left the lost history's copies](erasure-leaves-the-lost-historys-copies.md)
- [After a vouch, a node that had left a set kept erased events](left-set-keeps-a-lost-historys-events.md)
- [A trim that was pending during a recovery ran in the new history](pending-trim-runs-after-a-recovery.md)
- [A trim that was held up before its stamp passed a recovery](trim-held-up-before-its-stamp-passes-a-recovery.md)
- [A trim with a number from before a recovery deleted new events](trim-with-a-number-from-before-a-recovery-deletes-new-events.md)

**An error or silence passed for an answer**

- [An erasure missed old versions that it could not list](erasure-misses-old-versions-it-may-not-list.md)
- [An erasure removed bundles that the node's start had failed to read](erasure-removes-bundles-that-the-start-could-not-read.md)
- [A leader that lacked a run stopped all retention in set 0](leader-that-lacks-a-run-stops-all-retention.md)

**A fixed time did not fit**

- [A proxy that held an append for over three minutes put erased bytes on disk again](proxy-outlasts-the-screening-of-appends.md)
- [The rest after a long sweep made a size limit late](rest-after-a-sweep-makes-a-size-limit-late.md)

**An older release or its data differed**

- [A trim ignored its mark until the upgrade was finished](trim-ignores-its-mark-at-version-5.md)
- [A trim that a vouch of 0.4.0 lost was not rolled forward](trim-lost-by-an-old-vouch-is-not-rolled-forward.md)

**A clock was trusted**

- [Age rules deleted early, even with every clock within the drift bound](age-rules-delete-early-within-the-drift-bound.md)
- [One fast clock made an age rule delete young events](fast-clock-of-the-leader-deletes-young-events.md)
- [A fast clock still made an age rule delete a fifth early](fast-clock-still-deletes-a-fifth-early.md)
- [A leader's clock that kept leaping deleted young events](leaping-clock-of-the-leader-deletes-young-events.md)

## The archive

**A bound was missing or wrong**

- [A long history's list of runs did not fit a frame](list-of-runs-outgrows-a-frame.md)

**A case was left out**

- [A move and a backup did not use the second copy of an index](move-and-backup-ignore-the-copy-of-an-index.md)
- [`archive forget` gave up a damaged object whose commit was lost](archive-forget-gives-up-a-damaged-uncommitted-object.md)
- [In a recovery, `archive forget` gave up an address that had the last copy](archive-forget-misses-an-object-that-the-log-has-lost.md)
- [A move from a read-only share copied nothing](move-from-a-read-only-share-copies-nothing.md)
- [A read-only archive with a bad block could not be forgotten](read-only-archive-with-a-bad-block-cannot-be-forgotten.md)

**State was out of date, or not kept**

- [A copy that arrived after the move had begun was ignored](copy-made-after-the-move-began-is-ignored-and-its-events-are-given-up.md)
- [Disks from before a move and back miss the archive](disks-from-before-a-move-and-back-miss-the-archive.md)
- [A move that was repeated after a recovery lost the rewritten objects](move-repeated-after-a-recovery-loses-rewritten-objects.md)
- [A node with its own mount path lost the archive after a move back](node-with-its-own-mount-path-loses-the-archive-after-a-move-back.md)

**Something was trusted unchecked**

- [An erasure trusted the checksum of a patch that was in the store already](erasure-trusts-an-old-patchs-checksum.md)
- [The background check never read the blocks of an archived run](background-check-skips-archived-blocks.md)
- [The collector trusts an earlier look at the successor](collector-trusts-an-earlier-look-at-the-successor.md)
- [One trim made an empty bucket pass for the archive](empty-bucket-passes-for-the-archive-after-a-trim.md)
- [A run with no events made a wrong folder the archive](empty-first-run-chooses-the-archive.md)
- [A lone server moved its only copy under the mount point](lone-server-uploads-under-the-mount-point.md)
- [A move destroyed the version that would have brought an object back](move-destroys-the-version-that-would-bring-an-object-back.md)
- [A returning server deleted the last sound copy of a damaged object](returning-server-drops-the-last-sound-copy-of-a-damaged-object.md)
- [A returning server swapped its events for a lost object's index](returning-server-swaps-the-last-copy-for-a-lost-objects-index.md)
- [A wrong bucket with a stray copy of every run became the archive](stray-copies-of-every-run-make-a-wrong-bucket-pass.md)
- [A stray marker made a wrong bucket pass for the archive](stray-marker-and-run-make-a-wrong-bucket-pass.md)
- [With the share not mounted, changes of leader made every server delete its run](unmounted-share-passes-after-leader-change.md)
- [A wrong bucket became the archive, and one that was left kept erased events](wrong-bucket-became-the-archive.md)

**One thing waited for another**

- [A feed waited for archived runs that it did not need](feed-waits-for-archived-runs-that-it-does-not-need.md)
- [An archive that took no upload could not be freed](archive-that-takes-no-upload-cannot-be-freed.md)
- [Trims freed nothing once the archive and the disks were both full](full-archive-and-full-disks-stay-full.md)
- [A full archive blocked every erasure](full-archive-blocks-every-erasure.md)
- [Trims freed nothing in a full archive](full-archive-never-deletes.md)
- [What a killed upload left kept the archive full](killed-upload-keeps-a-full-archive-full.md)
- [An old address that hung stopped archiving to the new one](silent-old-address-stops-archiving-to-the-new-one.md)

**Steps raced, or came in the wrong order**

- [An archived run was committed before its name was synced](archived-run-is-committed-before-its-name-is-synced.md)
- [After a crash, a node dropped a run for its index without checking the object](index-beside-its-run-wins-after-a-crash.md)
- [An upload that was tried again landed in an empty bucket](retried-upload-lands-in-an-empty-bucket.md)
- [A second upload destroyed the only copy of an archived run](second-upload-overwrites-archived-run.md)
- [A wrong bucket kept erased events from a set's first upload, or from one whose requests were split](wrong-bucket-takes-a-first-or-a-split-upload.md)

**A library or another system behaved otherwise**

- [A proxy's 404 passed for a missing object](bare-404-passes-for-a-missing-object.md)
- [Over plain HTTP, a store that wants a length took no run](empty-object-is-sent-without-a-length.md)
- [An error with status 200 ended a bucket's listing](error-in-a-listing-restores-an-older-backup.md)
- [An error with status 200 passed for the proof of an upload's bucket](error-with-status-200-passes-for-a-copy.md)
- [Expired S3 keys were never read again](expired-s3-keys-are-never-read-again.md)
- [Google Cloud Storage would refuse every signature](googles-store-refuses-our-signatures.md)
- [A bucket whose server prefers HTTP/2 could not be used](https-bucket-that-offers-http2-cannot-be-used.md)
- [An archive folder that hung was never noticed](hung-share-is-never-noticed.md)
- [A bucket whose listings lag took no upload](lagging-listing-stops-archiving.md)
- [A move into a bucket ignored the operator's copy, and erasures missed it](move-into-a-bucket-ignores-the-copy-and-erasure-misses-it.md)
- [A move left objects that delete markers hid](move-leaves-objects-that-delete-markers-hide.md)
- [A part of an S3 URL was dropped, and Amazon's address took its place](part-of-an-s3-url-is-dropped.md)
- [A repeated delete that got `NoSuchKey` kept the collector failing](repeated-delete-that-gets-nosuchkey-stops-the-collector.md)
- [Nothing was archived on a share whose clients cache listings](share-with-a-directory-cache-archives-nothing.md)

**One number or name meant two things**

- [An archive that had moved twice was not found after a recovery](archive-that-moved-twice-is-not-found-after-a-recovery.md)

**An error or silence passed for an answer**

- [A move's advice gave up a whole object for one bad block](advice-of-a-move-gives-up-a-whole-object-for-one-bad-block.md)
- [`archive forget` gave up a slow address that had the only copy](archive-forget-gives-up-a-slow-address.md)
- [`archive forget` took a long listing for silence](archive-forget-takes-a-long-listing-for-silence.md)
- [An outage of the bucket passed for the loss of every object](bucket-outage-passes-for-lost-objects.md)
- [A failure to list old versions passed for there being none](failed-listing-passes-for-no-old-versions.md)
- [One object that the store could not read stopped the whole move](one-unreadable-object-stops-the-whole-move.md)
- [A slow refusal of `archive forget` was reported as a timeout](slow-refusal-of-archive-forget-passes-for-a-timeout.md)
- [A probe that could not be read stopped archiving and erasures for good](unreadable-probe-stops-archiving.md)

**A fixed time did not fit**

- [A bucket that listed late took no runs](bucket-that-lists-late-takes-no-runs.md)
- [A page that took long to fetch from a bucket never came](page-that-takes-long-to-fetch-never-comes.md)
- [An archive that was put back stayed degraded if no node had a lost object's index](put-back-archive-needs-an-index.md)
- [An upload through a proxy on a slow link never ended](upload-behind-a-buffering-proxy-never-ends.md)

**A clock was trusted**

- [A wall clock that was 15 minutes off cut the nodes off from their bucket](wrong-wall-clock-cuts-off-the-archive.md)

## Backup and restore

**A case was left out**

- [After a vouch that lost a trim, the status, backups and restores hid that events were gone](backup-hides-events-lost-with-a-vouched-trim.md)
- [`restore --accept-loss` trimmed sound events before a hole in a run of format 1](restore-accept-loss-trims-before-a-run-of-format-1.md)
- [`restore --accept-loss` trimmed sound earlier events](restore-accept-loss-trims-sound-earlier-events.md)
- [A restore dropped the preferred zones in silence](restore-drops-the-preferred-zones-in-silence.md)
- [A restore or a vouch granted a shard that an old holder still held](restore-grants-beside-old-holders.md)
- [Restoring an older backup took the mark off backups with erased events](restoring-an-older-backup-unmarks-erased-events.md)

**State was out of date, or not kept**

- [A prune kept erased events after a recovery](prune-keeps-erased-events-after-a-recovery.md)
- [A rehearsal waited an hour after an earlier recovery](rehearsal-waits-an-hour-after-an-earlier-recovery.md)
- [A restore for `dev` forgot a long lease](restore-for-dev-forgets-a-long-lease.md)
- [A restore forgot the earlier forks](restore-forgets-the-earlier-forks.md)
- [After a restore, backups from before an erasure were not marked](restore-forgets-the-erasure.md)
- [A restored cluster deleted events under a rule that had been removed](restore-revives-a-removed-retention-rule.md)
- [A restored group was told that it missed events that it had read](restored-group-is-told-it-missed-read-events.md)
- [A restore forgot the earlier epochs](settle-denies-restored-appends.md)

**Something was trusted unchecked**

- [A backup succeeded, and could not be restored](backup-succeeds-on-a-damaged-chain.md)
- [A backup to standard output lacked events, and reported success](backup-to-a-pipe-hides-lost-events.md)
- [A backup under a share that `/etc/fstab` lacks succeeded](backup-under-a-share-that-fstab-lacks-succeeds.md)
- [A backup under an unmounted share succeeded](backup-under-an-unmounted-share-succeeds.md)
- [`--fetch-events` deleted the old cluster's runs](fetch-events-deletes-the-old-clusters-runs.md)
- [An interrupted prune left a bad run in force](interrupted-prune-keeps-a-bad-run.md)
- [A restored folder that was copied in part started](partial-copy-without-inventory-starts.md)
- [A backup that was taken with `POST /backup` lacked events, and was sent as if it were whole](post-backup-hides-lost-events.md)
- [A prune deleted the only sound backup](prune-deletes-sound-chain-for-a-short-file.md)
- [A restore wrote bytes that it had not checked](restore-copies-runs-unchecked.md)
- [A restored cluster confirmed appends on a copy that nobody had synced](restored-cluster-confirms-appends-on-an-unsynced-copy.md)
- [A restored cluster could overlap the old one](restored-cluster-overlaps-the-old-one.md)

**The wrong signal was watched**

- [A prune never freed a run that was mostly trimmed](prune-never-frees-a-mostly-trimmed-run.md)

**One thing waited for another**

- [A bucket that took no upload could not be pruned](bucket-that-takes-no-upload-cannot-be-pruned.md)
- [A bucket at its quota could not be pruned](full-bucket-cannot-be-pruned.md)
- [One node's hung archive delayed a backup](hung-archive-of-one-node-delays-a-backup.md)
- [A server took two minutes to stop while a backup's reader had stalled](sigterm-hangs-behind-a-stalled-backup.md)

**Steps raced, or came in the wrong order**

- [A backup that was cancelled could stop its server](cancelled-backup-stops-the-server.md)
- [A killed backup left erased events, and no backup was marked](killed-backup-keeps-erased-events-unmarked.md)
- [A backup that took a new cut collided with its own last try](overtaken-backup-collides-with-itself.md)
- [Two backups to one folder could replace each other's object](put-new-in-a-folder-can-replace-an-object.md)
- [A backup that took a new cut kept erased events, and no backup was marked](retried-backup-keeps-erased-events-unmarked.md)
- [A second prune's bad upload replaced the only sound run](second-prune-overwrites-the-only-sound-run.md)
- [A slow backup reported success, and was never listed](slow-backup-is-added-and-never-listed.md)
- [A slow full backup counted as newer than a later one](slow-full-backup-counts-as-newest.md)
- [A slow prune put erased events back](slow-prune-puts-erased-events-back.md)
- [Of two backups to one new file, the later replaced the earlier](two-backups-to-one-file.md)

**A bound was missing or wrong**

- [A backup held a trimmed run's whole index in the node's memory](backup-holds-a-trimmed-runs-whole-index-in-the-nodes-memory.md)

**A library or another system behaved otherwise**

- [A bucket with Object Lock took no backup](bucket-with-object-lock-takes-no-backup.md)
- [Delete markers hid the newest backup, and then stopped all backups](delete-markers-hide-the-newest-backup-and-then-stop-all-backups.md)
- [A backup that failed halfway ended cleanly in the simulation](failed-backup-ends-cleanly-in-the-simulation.md)
- [A backup that failed over HTTP/1.0 looked whole](failed-backup-over-http-1.0-looks-whole.md)
- [A prune failed beside a subfolder in the bucket](prune-fails-beside-a-subfolder-in-the-bucket.md)
- [Without conditional writes, a second prune's bad upload ruined the backup](second-prunes-bad-upload-ruins-the-backup-without-conditional-writes.md)

**One number or name meant two things**

- [A backup built on a run that a lost trim had emptied](backup-builds-on-a-run-that-a-lost-trim-emptied.md)
- [A restored cluster took the old cluster's witness for lost writes](restored-cluster-takes-the-old-witness-for-lost-writes.md)

**An error or silence passed for an answer**

- [A backup failed when one storage node found damage](backup-fails-for-one-damaged-copy.md)
- [Backups built on a file that the store could not read](backups-build-on-a-file-that-the-store-cannot-read.md)
- [In a bucket, a short object did not count as damage](prune-leaves-a-short-upload-in-force.md)
- [A restore did not notice an old cluster that has no TLS](restore-misses-an-old-cluster-without-tls.md)

**A fixed time did not fit**

- [A backup waited for a storage node that could not seal](backup-fails-for-one-full-node-of-a-set.md)
- [A backup failed if it began just as the leader fell silent](backup-fails-if-it-begins-during-an-election.md)
- [No backup could be taken if a storage node was slow to read a run](backup-gives-up-on-a-run-that-is-slow-to-begin.md)
- [A backup gave up while a large run was made twice](backup-gives-up-while-a-large-run-is-made-twice.md)
- [A backup to a bucket never got anywhere on a slow link](backup-never-ends-on-a-slow-uplink.md)

**An older release or its data differed**

- [Following the upgrade steps left a backup timer failing](backup-timer-stops-after-upgrade-finish.md)
- [An interrupted fetch could not be repeated on a folder that b4c77bc restored](fetch-cannot-be-repeated-on-a-released-restore.md)
- [A restore took whatever a backup of 3835a9c lacked as trimmed](old-backup-hides-lost-events.md)

**A clock was trusted**

- [Tokens went down at a restore soon after another restore and a vouch](restore-soon-after-a-vouch-lowers-tokens.md)
- [Tokens go down after a restore that has no record of an earlier, higher floor](tokens-go-down-after-a-restore-elsewhere.md)

## Security

**A case was left out**

- [A barred node's datagram keys could append for two minutes or more](barred-nodes-datagram-keys-still-append.md)
- [A CA that expired before the node's certificate gave no warning](expiry-of-a-ca-gives-no-warning.md)
- [A recovery admitted a gateway that only the followers' records barred](recovery-admits-a-gateway-that-only-followers-records-bar.md)
- [Renewing the certificates wiped each node's own settings](renewing-certificates-wipes-the-nodes-own-settings.md)
- [A seek revoked a block with a key that did not reach its pool](seek-revokes-a-block-without-the-pools-key.md)

**State was out of date, or not kept**

- [A bar and a restart of the doors ended a lease that datagrams were keeping](bar-and-restart-end-a-lease-kept-by-datagrams.md)
- [A barred node could pose as a door to datagrams](barred-node-keeps-the-secret-of-passes.md)
- [Servers whose clocks had been put right refused a valid certificate for a minute](corrected-clocks-keep-nodes-apart-for-a-minute.md)
- [A gateway that was cut off gave its status to a revoked key](cut-off-gateway-gives-status-to-a-revoked-key.md)
- [A server that was still catching up honoured a revoked key](new-server-honours-a-revoked-key.md)
- [A storage node that was put back in a set stayed barred by its peers](readmitted-storage-node-stays-barred-by-its-peers.md)
- [A recovery admitted a revoked gateway again](recovery-admits-a-revoked-gateway-again.md)
- [A removed or half-refilled server honoured a revoked key](removed-server-honours-a-revoked-key.md)
- [A removed server served a revoked admin key, by default](removed-server-serves-a-revoked-admin-key.md)
- [A removed server showed its status to a revoked key](removed-server-shows-its-status-to-a-revoked-key.md)
- [A removed storage node was never barred if the servers restarted just afterward](removed-storage-node-is-never-barred-if-the-servers-restart.md)
- [A restart prolonged the passes of a barred node](restart-prolongs-the-passes-of-a-barred-node.md)
- [A restart brought a revoked key back](restart-revives-a-revoked-key.md)
- [With an operator's own CA, a revoked gateway went on after a renewal](revoked-gateway-of-an-own-ca-goes-on-after-a-renewal.md)
- [A revoked key's open connection went on writing to every server's disk](revoked-key-keeps-writing-to-the-disks.md)
- [Stale reads served a revoked key, and give trimmed events](stale-read-serves-trimmed-events-and-revoked-keys.md)
- [A stolen gateway certificate kept working after the CA was replaced](stolen-gateway-keeps-working-after-the-ca-is-replaced.md)
- [Unlisted nodes kept barring a set after a recovery](unlisted-nodes-keep-barring-the-set-after-a-recovery.md)
- [A vouch brought back a revoked key and a removed retention rule](vouch-revives-keys-and-rules.md)

**Something was trusted unchecked**

- [A key that was put into the wrong setting was printed](a-key-in-the-wrong-setting-is-printed.md)
- [A client sent its key to a node whose certificate was revoked](client-trusts-a-revoked-certificate.md)
- [A Go worker with no connection sent its key to a revoked gateway](worker-with-no-connection-sends-its-key-to-a-revoked-gateway.md)
- [A client with a key wrote to a cluster that had none](client-with-a-key-writes-to-a-cluster-with-none.md)
- [A client with one address and no expected id takes any cluster that answers there](client-with-no-id-takes-any-cluster.md)
- [A client with no key wrote to whichever cluster had its address](remote-client-with-no-key-writes-to-another-cluster.md)
- [A removed node's certificate was still admitted](removed-nodes-certificate-is-admitted.md)
- [A valid key was called unknown or revoked](valid-key-is-called-unknown.md)

**Steps raced, or came in the wrong order**

- [A `cert new-ca` that failed halfway left no usable CA](new-ca-that-fails-halfway-leaves-no-usable-ca.md)

**A library or another system behaved otherwise**

- [With `DRIFTPROOF_TLS`, Python and TypeScript did not trust the system's CAs](python-and-typescript-ignore-the-systems-cas.md)
- [A Python client that trusted an intermediate CA stopped after any revocation](python-stops-after-a-revocation-if-it-trusts-an-intermediate-ca.md)

**One number or name meant two things**

- [After a vouch, a read key's open connection had the rights of a new admin key](vouch-gives-an-open-connection-another-keys-rights.md)
- [In an outage, the wrong key was trusted once a revoked key had been forgotten](wrong-key-is-trusted-once-a-key-is-forgotten.md)

**An error or silence passed for an answer**

- [`cert revoke` succeeded though only a leader that was cut off knew of it](cert-revoke-succeeds-though-only-a-cut-off-leader-knows.md)
- [A revoked key's backup went on while the cluster had no leader](revoked-key-finishes-its-backup-in-an-outage.md)

**A fixed time did not fit**

- [A new client sent its key before any door had said what is revoked](client-sends-its-key-unchecked-in-a-stampede.md)

**A clock was trusted**

- [`cert renew` gave the nodes different ends](cert-renew-gives-nodes-different-ends.md)
- [A certificate that had yet to begin replaced a good one](certificate-that-has-yet-to-begin-replaces-a-good-one.md)
- [A node whose clock was behind accepted an expired certificate](clock-that-is-behind-accepts-an-expired-certificate.md)
- [A cluster with enrolled nodes fell apart when its certificates expired](enrolled-nodes-refuse-the-others-after-expiry.md)
- [Nodes accept each other's expired certificates](nodes-accept-expired-certificates.md)
- [A node refused a chain whose CA certificate was newer than its own](own-ca-renewed-after-the-leaf-stops-the-node-starting.md)

## Status, commands and tools

**A case was left out**

- [The advice after a trim was refused in a recovered cluster](advice-after-a-trim-is-refused-in-a-recovered-cluster.md)
- [The alerts on clocks never fired for Python and Java workers](clock-alerts-never-fire-for-python-and-java-workers.md)
- [Many mistakes on the command line gave the exit code 1](command-line-mistakes-exit-1.md)
- [The manual's safe pipeline for a feed never started](manuals-pipeline-never-starts.md)
- [Only one server logged `group resize` and the `set` commands](only-one-server-logs-group-resize-and-set-commands.md)
- [`driftproof_problem` missed a server's full disk](problem-metric-misses-a-servers-full-disk.md)
- [The runbook sent operators to a backup though a server still had every event](runbook-restores-though-a-disk-is-left.md)
- [`upgrade finish` overlooked a gateway that the status listed](upgrade-finish-ignores-a-gateway-that-status-lists.md)
- [`verify` listed a storage node twice](verify-lists-a-node-twice.md)

**State was out of date, or not kept**

- [An enrolled gateway knew only one present server](enrolled-gateway-knows-only-one-present-server.md)
- [`/readyz` gave 200 on a server that woke from a long pause](readyz-is-200-after-a-long-pause.md)
- [After a restart, the status forgot a lost object](restart-forgets-lost-object.md)

**Something was trusted unchecked**

- [A relative archive in a config file was taken from the working folder](archive-path-in-config-is-relative-to-the-working-folder.md)
- [The command line created a pool named "/"](pool-named-slash-is-created.md)
- [A server with a wrong door address counted as healthy](server-with-a-wrong-door-address-counts-as-healthy.md)
- [A path with `~` in a config file made a folder of that name](tilde-in-a-config-path.md)
- [`init` and `enroll` gave two nodes one address](two-nodes-are-given-one-address.md)

**The wrong signal was watched**

- [Failing snapshots left the status healthy](failing-snapshots-leave-the-status-healthy.md)
- [A record that hung left the status healthy](hung-record-leaves-the-status-healthy.md)
- [No alert paged while hung disks stopped all appends](no-spare-alert-counts-servers-with-hung-or-full-disks.md)
- [`DriftproofNoSpareStorageNode` paged during a planned replacement](no-spare-storage-node-pages-during-a-planned-replace.md)
- [`driftproof_problem` was 0 for a full server](problem-metric-is-0-for-a-full-server.md)
- [A set that refused appends because it could not seal was only "degraded"](set-that-cannot-seal-is-only-degraded.md)
- [A set whose disks had failed was not called stopped](set-with-failed-disks-is-not-called-stopped.md)
- [The status blamed the network after a storage node's restart](status-blames-the-network-after-a-storage-restart.md)
- [The status stayed healthy beside a slow door or link](status-is-healthy-beside-a-slow-door.md)
- [The status said "degraded" while hung disks stopped every append](status-says-degraded-while-hung-disks-stop-all-appends.md)

**One thing waited for another**

- [A gateway that was cut off gave no metrics](cut-off-gateway-has-no-metrics.md)
- [`DriftproofDoorCutOff` could not fire for a gateway that was wholly cut off](door-cut-off-alert-cannot-fire-for-a-gateway.md)
- [With many shares, an open status page held up all appends](status-page-beside-many-shares-holds-up-all-appends.md)

**Steps raced, or came in the wrong order**

- [A node that goes back to the earlier release during `upgrade finish` stops](going-back-during-upgrade-finish-stops-a-node.md)
- [A status changed the sets' views while a call that it had given up on still read them](status-changes-views-that-a-late-call-reads.md)

**A bound was missing or wrong**

- [The audit's proxy kept the servers apart on a few cores](audits-proxy-keeps-the-servers-apart.md)
- [The checker tried every subset of overlapping grants](checker-tries-every-subset-of-grants.md)
- [The metrics had a series for each of millions of blocks](metrics-have-a-series-for-each-of-millions-of-blocks.md)
- [Four stalled scrapes shut out all monitoring of a node](stalled-scrapes-shut-out-all-monitoring.md)

**A library or another system behaved otherwise**

- [An empty variable kept a node from starting](empty-variable-stops-a-node.md)
- [The manual's feed loop let its handler swallow events](manuals-feed-loop-lets-its-handler-swallow-events.md)
- [The manual's feed loop wrote payloads into its position file](manuals-feed-loop-writes-payloads-into-its-position-file.md)
- [Numbers with leading zeros were read as octal](numbers-with-leading-zeros-are-read-as-octal.md)
- [`systemctl restart` succeeded though the node could not start](restart-succeeds-with-a-wrong-config.md)
- [The systemd unit overrode `record_dir` in silence](systemd-unit-overrides-record-dir-in-silence.md)

**An error or silence passed for an answer**

- [One reset of new connections made the status say "down"](one-reset-makes-the-status-say-down.md)
- [The status said "down" at a door that was cut from the leader](status-says-down-at-a-door-cut-from-the-leader.md)
- [Two resets made the status say "down"](two-resets-make-the-status-say-down.md)

**A fixed time did not fit**

- [The status said "down" once the leader's link to a set slowed](status-says-down-once-the-leaders-link-to-a-set-slows.md)
- [The status stayed healthy while listings hung](status-stays-healthy-while-listings-hang.md)

**An older release or its data differed**

- [The audit failed after its own vouch](audit-fails-after-any-vouch.md)
- [The changelog did not say that the first Go client cannot change a retention rule](first-release-client-cannot-shorten-retention.md)
- [Going back failed on the setting that the upgrade asked for](going-back-fails-on-the-setting-that-the-upgrade-asks-for.md)
