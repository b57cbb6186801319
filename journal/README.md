# Journal

The journal says why Driftproof is as it is. Each entry has a problem, the options with their numbers, and what failed.
Its figures, names and paths are those of the commit at which it was written. [The docs](../README.md#documentation)
describe today's product.

## The key decisions

Read these first, in this order. [The architecture](../docs/internals/architecture.md) shows how they fit together.

| Decision | Entry | Then |
| --- | --- | --- |
| One step checks the token and numbers the events, so the data depends on no clock | [leases-and-fencing](leases-and-fencing.md) | [blocks](blocks.md) |
| Leases are counted in the log, so they survive a change of leader | [service-time](service-time.md) | [failover](failover.md) |
| A server does not trust its disk until it has proof | [unsure-servers](unsure-servers.md) | [judging-once](judging-once.md), [log-repair](log-repair.md) |
| A recovery that may have lost commits begins a new, named history | [epochs](epochs.md) | [epochs-in-storage](epochs-in-storage.md) |
| Storage scales out, while one Raft log stays the only authority | [storage-sets-authority](storage-sets-authority.md) | [storage-node](storage-node.md), [events-in-the-log](events-in-the-log.md) |
| A node deletes only what a committed entry allows | [deletion-gate](deletion-gate.md) | [archive-checks](archive-checks.md) |
| Renewals have a path of their own, so load costs no lease | [renewal-path](renewal-path.md) | |
| Overload slows the writers, and a late answer creates no work | [delay-creates-no-work](delay-creates-no-work.md) | [the-door-sets-the-pace](the-door-sets-the-pace.md) |
| Packets cost more than events, so small appends go as datagrams | [append-datagrams](append-datagrams.md) | [packets](packets.md), [ten-milliseconds](ten-milliseconds.md) |
| A slow node is treated as failed, but a distant one is not slow | [one-judge](one-judge.md) | [placement](placement.md) |
| The real nodes are tested under random faults, in virtual time | [whole-node-simulation](whole-node-simulation.md) | [wider-search](wider-search.md), [audit-runs](measurements/audit-runs.md) |

The folder [bugs](bugs) has a file for each fixed bug, which says how it was found, its cause and its fix. [Its index](bugs/README.md) sorts them by area and cause, with a lesson for each cause.

## Reading older entries

Designs that have been replaced whole are in [replaced](replaced), and the figures of particular commits in [measurements](measurements).

Entries name releases by their commits: 59b2783 is 0.1.0, 3835a9c is 0.2.0, b4c77bc is 0.3.0, and 038032ff is 0.4.0.
Some use words that have since been [replaced](one-word-one-place.md).

The path of events has changed twice, so check which design an entry describes. In 0.1.0, all events travelled in the Raft
log, and every server sorted them. In 0.2.0, storage sets stored them before the log ordered them. Today that holds for
added sets, while the servers' own set keeps its events in the Raft log again.

## All entries

The last column marks each entry whose design has been replaced since.

| File | About | Replaced |
| --- | --- | --- |
| **Leases and pools** | | |
| [leases-and-fencing](leases-and-fencing.md) | What other systems do about leases, fencing and failover, and what was taken from them | |
| [service-time](service-time.md) | Counting leases in ticks of the log, the grace period, and sessions that hear no answers | |
| [failover](failover.md) | Carrying leases over a failover, or granting them all again | |
| [renewals-behind-large-appends](renewals-behind-large-appends.md) | A renewal that is held up is told its time left, and far clients renew sooner | |
| [renewal-path](renewal-path.md) | A separate path for renewals, so that load costs no lease | |
| [pool-dealing](pool-dealing.md) | Sharing a pool's shards among workers | |
| [sick-workers](sick-workers.md) | A worker that crashes in a loop | |
| [failing-handlers](failing-handlers.md) | A live worker whose handlers fail | |
| [blocks](blocks.md) | One lease and one cursor for many shards | |
| [clients-that-cannot-tell](clients-that-cannot-tell.md) | Known issues of the clients that look the same as ordinary use | |
| [what-cannot-be-told](what-cannot-be-told.md) | Wrong results that no check can tell from ordinary use, and so are assumptions | |
| [eased-promises](eased-promises.md) | Six promises that had been reworded: which are restored, and why the others cannot be | |
| [dealing-by-load](dealing-by-load.md) | Weights for busy shards, and two moves at most in a rolling deploy | |
| [takeover](takeover.md) | Proving by a locked file that a worker is dead | |
| [backlog](backlog.md) | How far a block is behind its inbox, with no new format | |
| [retention-waits](retention-waits.md) | Age limits that wait for pools, snapshots and groups, and how the status finds a reader that was passed | In part, by [what-readers-need](what-readers-need.md): how snapshots are found, and the guards |
| [what-readers-need](what-readers-need.md) | One function for what each reader needs, and guards that run the sweep dry | |
| [slow-appends](slow-appends.md) | A slow append's stages, reads for each key, and the clients' hook | |
| [worker-state](worker-state.md) | Snapshots of a block's state, with no change to the servers | |
| [admission](admission.md) | New workers wait once renewals fill the nodes, and a leader that is only busy stays | |
| [accepting-last](accepting-last.md) | One full door closes all, and new clients get only the CPU that is left | |
| [excuses](excuses.md) | Expiries and revokes wait while something holds healthy workers up | |
| [storms-left](storms-left.md) | The targets for overloads and faults that are missed, what bounds each, and the count of rules | |
| [export](export.md) | Copying a group to Kafka, and to Parquet files exactly once; whose a place is, and the history of a record | |
| [inboxes](inboxes.md) | Events from any producer, stored once with bounded memory and no clock | |
| [taken-events](taken-events.md) | One rule for closing, the order of waiting calls and repeats, in all four clients | |
| [subjects](subjects.md) | Where an event's subject lies, so that events without one cost nothing | |
| [deleting-pools](deleting-pools.md) | Undoing a mistyped `pool create`, and using its shards' ids again | |
| [settling-reused-ids](settling-reused-ids.md) | Why a token's settlement does not depend on who has its shard's id now | |
| [uncompared-repeats](uncompared-repeats.md) | A producer's repeat is confirmed only once it is compared, and refused if it never can be | |
| [inbox-cursors](inbox-cursors.md) | A block's cursor names its inbox, and one that does not fit is refused until a seek | |
| [source-cursors](source-cursors.md) | A cursor names its source's history and last item, so that reused numbers skip nothing | |
| [prefixes](prefixes.md) | One meaning for prefixes, and what keys can see | |
| [adoption-faults](adoption-faults.md) | The grown pool that stopped all appends, and two more faults of adoption | |
| [progress](progress.md) | Moving shards off workers that fail slowly, are stuck or have only UDP | |
| [moving-in](moving-in.md) | Paused pools, and pools that adopt existing streams | |
| [state-layout](state-layout.md) | Millions of shards in memory, and their snapshots | |
| **Replication** | | |
| [consensus-core](consensus-core.md) | A Raft core that never touches the disk | |
| [spacing-rounds](spacing-rounds.md) | One round of Raft a millisecond, and the servers' CPU and tail | |
| [lone-append](lone-append.md) | Tracing one append through its wake-ups, and answering before telling of the commit | |
| [one-rule-for-rounds](one-rule-for-rounds.md) | Where an append waits at full size, and five designs for the leader's rounds | |
| [threads](threads.md) | Threads that follow a node's load | |
| [disk-and-collector](disk-and-collector.md) | Why followers and reads got slower, what the disk and the collector add to the tail, and bytes between zones | |
| [where-the-time-goes](where-the-time-goes.md) | The main job beside its limit, by phase, stage and role, and what stands in the way of a shorter wait | |
| [commit-path](commit-path.md) | What shared cores and one disk add to an append, and why removing wake-ups and enlarging the record's slot gained nothing | |
| [servers-tail](servers-tail.md) | An append's stages in the servers, and three loops in which a delay made work | |
| [consensus-parts](consensus-parts.md) | Splitting that core by job | |
| [elections](elections.md) | Elections, handover and timers | |
| [unsure-servers](unsure-servers.md) | Keeping a server with an old disk from voting | What follows a vouch, by [epochs](epochs.md) |
| [judging-once](judging-once.md) | One pure verdict on a starting disk, one check of a mark, and what was left apart | |
| [epochs](epochs.md) | Naming each history, so that a recovery is a restore in place | |
| [epochs-in-storage](epochs-in-storage.md) | Cutting the storage nodes' folders at the fork, and rolling trims forward | |
| [witness-in-the-record](witness-in-the-record.md) | Noticing that all disks went back in a reboot | |
| [lapsing-vouches](lapsing-vouches.md) | Ending a vouch that has led to no recovery | |
| [epochs-for-readers](epochs-for-readers.md) | Marks, positions, settling and backups after a recovery | |
| [positions-through-a-restore](positions-through-a-restore.md) | Keeping a consumer's own positions through a restore, and the way back to a fork | |
| [epochs-for-doors](epochs-for-doors.md) | Which leader a door follows, and a gateway as a witness | |
| [node-identity](node-identity.md) | Checking which server answered, and what a clone can do | |
| [a-record-that-cannot-speak](a-record-that-cannot-speak.md) | A record that is missing or has hung, and sets that do not answer after a reboot | |
| [no-answer-without-the-record](no-answer-without-the-record.md) | Why a server waits for a record that has stopped, and misses one that it never had | |
| [weighing-all-evidence](weighing-all-evidence.md) | An old witness, a damaged record, a bare mount point, and votes of servers that have rebooted | |
| [one-sync-for-each-commit](one-sync-for-each-commit.md) | Syncing the log and the record at once | |
| [roll-call-after-a-reboot](roll-call-after-a-reboot.md) | Why the first leader after a reboot still waits 6 s | |
| [founding-once](founding-once.md) | Who may found a cluster, founding it again, and each server's record of the members | |
| [barred-certificates](barred-certificates.md) | Refusing the certificates of nodes that have left | |
| [spare-passes](spare-passes.md) | Ending a revoked node's passes at once, with no stampede of handshakes | |
| [asking-before-the-key](asking-before-the-key.md) | How a new client learns what is revoked, with one handshake | |
| [asking-over-tls](replaced/asking-over-tls.md) | How long a new client waits to hear what is revoked | By [asking-before-the-key](asking-before-the-key.md) |
| [handshake-share](handshake-share.md) | The share of a door that handshakes get, and what bounds the start of a fleet | |
| [certificate-expiry](certificate-expiry.md) | When a certificate has expired, and the way out | |
| [changing-members](changing-members.md) | Adding and removing servers, and operating with no leader | |
| [late-commands](late-commands.md) | Late copies of administrative commands, and half-replayed state | |
| [log-format](log-format.md) | Telling a torn write from damage | |
| [log-repair](log-repair.md) | Repairing a log or a snapshot from a peer | |
| [failed-reads](failed-reads.md) | Why nothing is written over or forgotten because of a failed read | |
| [node-connections](node-connections.md) | Connections between nodes, and their certificates | |
| **Storage sets** | | |
| [event-path-roofline](event-path-roofline.md) | The least that an event can cost with storage sets | |
| [storage-sets-authority](storage-sets-authority.md) | How the Raft log stays the only authority on events that it does not hold | In part, by [parallel-apply](parallel-apply.md) (secrets in the log) and [events-in-the-log](events-in-the-log.md) (the servers' own set) |
| [storage-node](storage-node.md) | The bundle log, and sorting each event once in a set | |
| [operating-sets](operating-sets.md) | The commands that add, change and remove sets | |
| [retiring-sets](retiring-sets.md) | Removing a set into another | |
| [accepting-a-loss](accepting-a-loss.md) | Going on when events are gone from every disk | |
| [screening-only-stale-appends](screening-only-stale-appends.md) | Keeping late copies of erased events off the disks, at no cost to other appends | |
| [upgrade-from-version-1](upgrade-from-version-1.md) | Opening released data without converting it | |
| [slow-door](slow-door.md) | Keeping a slow door's appends from being starved on a busy set | |
| [hung-disk](hung-disk.md) | Leaving a node whose process lives and whose disk does not | |
| **History** | | |
| [history-store](history-store.md) | Sorted runs, and the stores that were tried instead | In part, by [storage-node](storage-node.md): the tail, and sealing on every server |
| [abandoned-runs](replaced/abandoned-runs.md) | Runs whose log entries were lost, as after a vouch | [epochs-in-storage](epochs-in-storage.md) |
| [deletion-gate](deletion-gate.md) | Every place that deletes events, the fact that allows it, and the losses that the list found | |
| [merging-once](merging-once.md) | What sorting, checking and merging must cost: a quick codec, checks by sum, and one merge for a long history | |
| [cost-of-runs](cost-of-runs.md) | Each step of sealing and merging beside its limit, two frames in a block, checks on several cores, and where the bytes on disk go | |
| [steady-state](steady-state.md) | Letting runs expire whole, a read-back that rests, real processes, and the peers with a connection for each worker | |
| [pacing-background-work](pacing-background-work.md) | How sorts, copies and merges give way to appends, on the cores and on the disk | |
| [subject-index](subject-index.md) | Finding one parcel in each run with two small reads, and no memory | In part, by [locators](locators.md): archived runs |
| [locators](locators.md) | Finding a stream or a subject in a year of archive, in four rounds of requests | |
| [fetching-ahead](fetching-ahead.md) | Reading archived runs side by side, and ending a page by time | |
| [index-cache](index-cache.md) | Keeping only the newest archived runs' indexes on a node, and the others twice in the archive | |
| [long-steps](long-steps.md) | Draining a set, revoking a key and scraping the metrics without holding up the appends | |
| [upkeep](upkeep.md) | The least that merging, reclaiming, retention and erasure can cost, and making each cost what it touches | |
| [hard-links](hard-links.md) | Reusing files that have another hard link | |
| [full-disks](full-disks.md) | Getting out of a full disk | |
| [archive-and-retention](archive-and-retention.md) | Object storage, and deleting old events | In part, by [archive-checks](archive-checks.md): when a node may drop its copy; and by [upkeep](upkeep.md): the sweeps |
| [archive-checks](archive-checks.md) | When to trust that the archive has a run | In part, by [archive-address](archive-address.md): how a set knows its archive |
| [s3-library](s3-library.md) | Keeping one S3 library of two | |
| [archive-address](archive-address.md) | Recording where the archive is, and moving it | |
| [local-work-first](local-work-first.md) | What goes on while the archive is down or silent | |
| [into-the-archive](into-the-archive.md) | Who uploads a merged run, who reads it, and how those steps overlap | |
| [scheduling-merges](scheduling-merges.md) | A standing queue of merges, slots by cores, who steps in, and a slow archive as a backlog | |
| [the-leaders-link](the-leaders-link.md) | Why feeds that were behind gathered at the leader, and when the leader sorts a window in place of copying it | |
| [keeping-up-with-the-archive](keeping-up-with-the-archive.md) | Why the archive fell behind at full size, and what bounds each target for age | In part, by [scheduling-merges](scheduling-merges.md): how many merges run at once |
| [upkeep-on-separate-machines](upkeep-on-separate-machines.md) | The rate at which merging and archiving keep up with a machine for each server, and where the time goes | |
| [a-year-of-objects](a-year-of-objects.md) | Writing, listing and expiring a year of history, with its roofline, and what still grows | |
| [searching-before-a-loss](searching-before-a-loss.md) | The places that are searched before events count as lost, moved or erased | |
| [erasure](erasure.md) | Removing trimmed events from every disk | |
| [erasing-by-patches](erasing-by-patches.md) | Having the store take a few events out of a large object, with the roofline | |
| [backup-and-restore](backup-and-restore.md) | Backups, and why a restore is a new cluster | In part, by the next three |
| [what-a-restore-carries](what-a-restore-carries.md) | Keys, trimmed events and old folders in a restore | |
| [holes-in-backups](holes-in-backups.md) | Backups that restored with missing events, and the check that finds them | After a vouch, by [epochs-in-storage](epochs-in-storage.md) |
| [incremental-backups](incremental-backups.md) | Copying only new events, pruning with no lock, and restoring into storage sets | |
| [token-floor](token-floor.md) | Keeping tokens rising across restores | |
| **Reading** | | |
| [feed-positions](feed-positions.md) | A position that is good on every server | In part, by [truth-for-readers](truth-for-readers.md) and storage sets: the position's format |
| [truth-for-readers](truth-for-readers.md) | Cases in which a reader got too little, and no error | |
| [consumer-groups](consumer-groups.md) | Dealing a feed's shares as a pool's shards | |
| [reading-roofline](reading-roofline.md) | What reading can cost, and compressed pages that are fetched ahead | In part, by [readers-between-machines](readers-between-machines.md) |
| [readers-between-machines](readers-between-machines.md) | Payloads that pass no voter, several pages in flight, and 1,024 shares that keep up | |
| [steady-state-between-machines](steady-state-between-machines.md) | Thirty minutes of the ordinary day, 5 million events/s and 1,000 nodes, on separate machines | |
| [pushing-pages](pushing-pages.md) | Pushing pages to readers, and readers at a distance | |
| [readers-that-catch-up](readers-that-catch-up.md) | A feed on a busy machine, and short reads beside a group | |
| [catching-up-from-the-archive](catching-up-from-the-archive.md) | Fetching a share's stretches of large objects ahead, and pages ahead of a slow save | |
| [live-readers-first](live-readers-first.md) | Sharing the readers' cores among queries, live feeds and history | |
| [page-sizes](page-sizes.md) | Pages that a recalled consumer can finish, and three silent skips | |
| [moving-positions](moving-positions.md) | Seeing and freeing a stuck share or block, and saves that need no storage set | |
| [abusive-readers](abusive-readers.md) | Readers that hurt writers | |
| [slow-readers](slow-readers.md) | Readers behind a follower's slow disk | |
| **Clients** | | |
| [client-api](client-api.md) | The Go client's API and core | |
| [client-trust](client-trust.md) | Which cluster a client talks to, and where it sends its key | |
| [key-limits](key-limits.md) | A key's limits on bytes and streams, forgetting revoked keys, and the log of commands | |
| [keys-in-an-outage](keys-in-an-outage.md) | What a server with no majority gives to a key, keys of another cluster, and keys for groups | |
| [choosing-a-door](replaced/choosing-a-door.md) | When a client leaves its door | By [standby-connections](standby-connections.md) |
| [reconnecting-alone](reconnecting-alone.md) | Reconnecting with one client in each process | In part, by [delay-creates-no-work](delay-creates-no-work.md): the gaps between handshakes |
| [standby-connections](standby-connections.md) | Failing over to a second connection, and ranking doors by zone, distance and hash | |
| [losing-a-door](losing-a-door.md) | Why a failed gateway still cost seconds at peak, and why a hot shard fell behind | |
| [last-waiters](last-waiters.md) | Who lost leases on a starved host, and who waits last for a failed door | |
| [other-languages](other-languages.md) | HTTP/JSON and gRPC | In part, by [python-client](python-client.md): Python as an example to copy |
| [many-appends](many-appends.md) | Many appends in one HTTP or gRPC call | |
| [python-client](python-client.md) | The Python client, and one conformance suite for all clients | |
| [typescript-client](typescript-client.md) | The TypeScript client | |
| [java-client](java-client.md) | The Java client: its transport, its threads, and takeover without `flock` | |
| [java-frames](java-frames.md) | Java sends appends and renewals as frames, and over gRPC while it cannot. What each language costs a door | |
| [java-datagrams](java-datagrams.md) | Java sends small appends as datagrams, with one rule for trouble. Its clients share threads. What each language costs a door now | |
| [frames-in-python-and-typescript](frames-in-python-and-typescript.md) | Python and TypeScript send frames too, and a Python flood gathers for longer | |
| [handlers-take-turns](handlers-take-turns.md) | Keeping busy handlers from starving renewals, in four runtimes | |
| [broken-clients](broken-clients.md) | What a client does when one of its threads or tasks fails | |
| [names-and-connections](names-and-connections.md) | Turns for a name's addresses, addresses that gateways share, and how Python sees a connection's progress | |
| [doors-in-other-languages](doors-in-other-languages.md) | Python and TypeScript answer a delay with a probe, and never with a resend | |
| [features-in-other-languages](features-in-other-languages.md) | Each feature timed through each interface, and pushed pages for Python and TypeScript | |
| [blocks-in-other-languages](blocks-in-other-languages.md) | Saves, blocks and consumer groups in Python and TypeScript | |
| [stopped-sets-and-clients](stopped-sets-and-clients.md) | Keeping a stopped set from holding up a client's other shards | For Go, by [credit](credit.md) |
| **Operating** | | |
| [command-line](command-line.md) | The `driftproof` command | In part, by [run-guard](run-guard.md): how `run` ends processes |
| [run-guard](run-guard.md) | Keeping every process of `run` within the lease | |
| [limits-under-run](limits-under-run.md) | Letting the command of `run` see its unit's limits on memory and CPU | |
| [caught-up](caught-up.md) | When a server may say that it is healthy and ready | |
| [monitoring](monitoring.md) | Metrics and alerts | |
| [hottest-shards](hottest-shards.md) | Ranking shards by events and by bytes | |
| [typed-input](typed-input.md) | Config, key and input files as people save them | |
| [gateways-in-kubernetes](gateways-in-kubernetes.md) | A name for each gateway's pod, and draining a gateway at a stop | |
| [deployment-trial](deployment-trial.md) | Running the deployment files in a guest, and how a unit learns that a start has failed | |
| [deployment-files](deployment-files.md) | The files for systemd, Docker and Kubernetes, read against those tools | |
| [fresh-reports](fresh-reports.md) | Making "healthy", "ready" and "can be stopped" true | |
| [rolling-upgrades](rolling-upgrades.md) | A version committed in the log, so that nodes upgrade one at a time and can go back | In part, by [opening-and-serving](opening-and-serving.md): which versions a program opens |
| [opening-and-serving](opening-and-serving.md) | Opening the data of every release, while serving only from the last one's version on | |
| [race-detector](race-detector.md) | Running the race detector in CI within its time | |
| **Overload** | | |
| [swamped-doors](swamped-doors.md) | Why a door that was short of CPU passed on almost nothing | |
| [overload-loops](overload-loops.md) | The feedback loops that made an overload worse | In part, by [delay-creates-no-work](delay-creates-no-work.md) |
| [delay-creates-no-work](delay-creates-no-work.md) | Keeping late answers from causing more dials, probes and renewals | In part, by [one-allowance](one-allowance.md) |
| [credit](credit.md) | Slowing clients with credit for each storage set, in place of refusing their appends | In part, by [one-credit](one-credit.md) |
| [one-credit](one-credit.md) | The door's queue as a pure core, one credit, and a window that follows bandwidth times delay | The window, by [the-door-sets-the-pace](the-door-sets-the-pace.md) |
| [pacing-clients](pacing-clients.md) | Spacing the packets of a crowd of clients, when the network or a door cannot carry them | By [the-door-sets-the-pace](the-door-sets-the-pace.md) |
| [draining-a-backlog](draining-a-backlog.md) | Pacing that ends with its cause, and a crowd that stays at a door which is only full | The pacing, by [the-door-sets-the-pace](the-door-sets-the-pace.md) |
| [the-door-sets-the-pace](the-door-sets-the-pace.md) | A credit and a pause in every answer, in place of the client's own rules | In part, by [own-link](own-link.md) |
| [own-link](own-link.md) | A client's own pause for a link that its door cannot see, and bounds on guessed distances | |
| [hot-shard-in-a-surge](hot-shard-in-a-surge.md) | Why the hot shard starved behind a crowd, and keeps its share now | |
| [slow-servers](slow-servers.md) | Handing over from a slow leader, and answering ahead of its disk | |
| [placement](placement.md) | Zones' names, checked placement, the leader's home, and catching up at a distance | |
| [round-trips](round-trips.md) | Dealing, windows and gathering at a distance, and the longest wait behind a slow gateway | |
| [where-zones-wait](where-zones-wait.md) | Each step of an append across three zones, and why no setting brings it to 8 ms | |
| [one-judge](one-judge.md) | Telling distance from illness, how soon a verdict comes, and one rest between moves of the lead | |
| [partial-faults](partial-faults.md) | Judging each connection by its own progress, and a leader by the sets and doors that it serves | |
| [slow-doors](slow-doors.md) | Moving clients off a door that is slower than the others | |
| [spreading-busy-connections](spreading-busy-connections.md) | Moving a large connection from a busy door to an idle one | |
| [braking-for-a-set](braking-for-a-set.md) | Slowing doors to the pace at which a set seals and merges | |
| [queue-bounds](queue-bounds.md) | The bound of every queue, and what happens when it is reached | |
| [zone-returns](zone-returns.md) | Why a returning zone caused a second outage | |
| **Speed** | | |
| [front-doors](front-doors.md) | Bundles, resending and backpressure | In part, by [storage-sets-authority](storage-sets-authority.md) and [credit](credit.md) |
| [connections](replaced/connections.md) | A goroutine for each connection, or an event loop | By [packets](packets.md) |
| [append-datagrams](append-datagrams.md) | Small appends as sealed datagrams, and how their loss is found | |
| [ten-milliseconds](ten-milliseconds.md) | What holds the p99 of the whole fleet on one machine | |
| [bad-paths](bad-paths.md) | Reordered, lost and blocked datagrams, and telling a bad path from a full door | In part, by [one-allowance](one-allowance.md) |
| [datagrams-between-machines](datagrams-between-machines.md) | Datagrams with real processes on a real network | |
| [packets](packets.md) | The cost of a packet, with a process for each worker | |
| [cold-connections](cold-connections.md) | Cache misses on the TLS path, and what Python and TypeScript workers cost | |
| [rounds](rounds.md) | The cost of each bundle, and making bundles larger under load | In part, by [events-in-the-log](events-in-the-log.md): the spacing of bundles |
| [riding-under-load](replaced/riding-under-load.md) | Whether a heavy load's events should travel in the Raft log | By [events-in-the-log](events-in-the-log.md) |
| [events-in-the-log](events-in-the-log.md) | Keeping the events of the servers' own set in the Raft log, so that an append takes one sync | |
| [snapshots-from-followers](snapshots-from-followers.md) | Why the leader copies a snapshot instead of writing one | |
| [sets-on-separate-machines](sets-on-separate-machines.md) | Storage sets under full load on separate machines | |
| [parallel-apply](parallel-apply.md) | Applying several sets' appends at once, and why the log keeps secrets | |
| [fleet-on-separate-machines](fleet-on-separate-machines.md) | 40,000 worker processes on separate machines | |
| [five-years-on-separate-machines](five-years-on-separate-machines.md) | 100,000 workers in three zones, a lost zone, and why the workers' own links break first | |
| [where-the-time-goes-on-many-machines](where-the-time-goes-on-many-machines.md) | Each phase of 40,000 processes on 59 VMs beside its limit, and why the last were last | |
| [bundle-compression](bundle-compression.md) | Codecs and bundle sizes against the wait and the bytes | In part, by [storage-node](storage-node.md): unpacking on every server |
| [leader-bytes](replaced/leader-bytes.md) | Sending events to the followers over one connection, over several, or from the doors | By [storage-sets-authority](storage-sets-authority.md), and then [events-in-the-log](events-in-the-log.md) |
| [sparing-the-leader](sparing-the-leader.md) | Moving merges, readers and clients to the followers | In part, by [storage-node](storage-node.md): the merges |
| [speed](measurements/speed.md) | Where the wait went, on one machine | Measured before storage sets |
| [tail-latency](measurements/tail-latency.md) | Each cause of the slowest 1%, and what a full machine does | Measured before storage sets |
| [disk-limit](measurements/disk-limit.md) | Why 1 KB events fell behind on one disk | Measured before storage sets |
| [separate-machines](measurements/separate-machines.md) | What real networks and power cuts found | Measured before storage sets |
| [slow-paths](measurements/slow-paths.md) | Catching up from every server, and the slow seconds on separate machines | Measured before storage sets |
| [hundred-times](replaced/hundred-times.md) | What breaks first at 100 times Harborline's load | Its next design became storage sets |
| [baseline](baseline.md) | The commit that later ones are timed against | |
| [peers](peers.md) | Comparing with etcd, NATS and PostgreSQL | |
| [figures-of-version-1](measurements/figures-of-version-1.md) | The first release's figures, and its comparison with etcd and NATS | Measured before storage sets |
| [figures-after-storage-sets](measurements/figures-after-storage-sets.md) | The figures before and after storage sets, and the scenarios that failed on one machine | |
| [forty-thousand-connections](forty-thousand-connections.md) | Where the CPU of 40,000 connections goes, a hot shard's credit, and taking turns to leave a door | |
| [figures-of-format-3](measurements/figures-of-format-3.md) | Every one-machine run beside the earlier releases, and the targets that are missed | |
| [cost-of-the-loss-fixes](measurements/cost-of-the-loss-fixes.md) | What the checks against lost events cost under load | |
| [cost-of-version-6](measurements/cost-of-version-6.md) | What the fixes since release 0.5.0 cost under load | |
| [cost-of-the-fixes-in-version-7](measurements/cost-of-the-fixes-in-version-7.md) | The start, the waits and a leader's death, beside release 0.6.0 | |
| [figures-after-the-work-on-storms](measurements/figures-after-the-work-on-storms.md) | The start, the waits and two storms, and three figures that got worse | |
| **Checking** | | |
| [simulation](replaced/simulation.md) | The deterministic simulation, and the bugs that it found | By [wider-search](wider-search.md) |
| [whole-node-simulation](whole-node-simulation.md) | Simulating whole nodes in virtual time | |
| [storm-simulation](storm-simulation.md) | Thousands of clients in one seeded loop that charges for CPU, and the three loops of an overload | |
| [one-allowance](one-allowance.md) | Renewals and notices by datagram, and one allowance for every probe, copy and dial | The copies, by [one-rule-for-renewals](one-rule-for-renewals.md) |
| [one-rule-for-renewals](one-rule-for-renewals.md) | One schedule for renewals, an idle crowd's probes, and takeovers and standbys in a storm | |
| [wider-search](wider-search.md) | Why the search missed a loss, what finds it now, and the end of the second simulation | |
| [checking-a-release](checking-a-release.md) | What a real upgrade, the earlier bugs and new seeds found in release 0.5.0 | |
| [copying-and-cancelling](copying-and-cancelling.md) | Why a node dropped events that it held, how nodes share a survey, and when a replacement ends | |
| [reviewing-datagrams](reviewing-datagrams.md) | An independent review of appends as datagrams, and the faults that it found | |
| [second-reading](second-reading.md) | An independent reading of the changes since 3835a9c, and of every fault test that they changed | |
| [unsure-model](unsure-model.md) | Model checking the rule for unsure servers, and lease timing | |
| [storage-model](storage-model.md) | Model checking storage sets | |
| [driftlab](driftlab.md) | Scenarios on one machine and on many | |
| [zones-in-the-lab](zones-in-the-lab.md) | Distances and bad paths for UDP, and what they break in the simulation | |
| [three-unexplained-runs](three-unexplained-runs.md) | A slow group, a full disk and a comparison that timed out, each reported as a broken promise | |
| [mending-the-lab](mending-the-lab.md) | Four figures that misled: the start, the record's syncs, reads of history and lost leases | |
| [measuring](measuring.md) | A cheaper fleet, and the baseline of 038032ff | |
| [figures-before-version-5](measurements/figures-before-version-5.md) | Figures of earlier commits: separate machines, languages, peers, pools, inboxes and subjects | |
| [figures-of-version-5](measurements/figures-of-version-5.md) | Every one-machine run of e48fa161, and each target as met or missed | |
| [load-generator](load-generator.md) | An open loop that any process can take over | |
| [history-checker](history-checker.md) | Judging a run from what workers leave behind | |
| [fault-injection](fault-injection.md) | Faults in real processes, without root | |
| [time-shim](time-shim.md) | A false clock for each process | |
| [mayhem](mayhem.md) | Every fault at once, with and without enough cores | |
| [soak](soak.md) | Thirty minutes of faults, and what grew in them | |
| [a-made-up-past](a-made-up-past.md) | Testing a cluster that is a year old, and what a day of age costs | In part, by [a-year-of-objects](a-year-of-objects.md): the size of its runs, and the costs |
| [planted-bugs](planted-bugs.md) | Whether the checks can fail | |
| [three-small-models](three-small-models.md) | What models of the read barrier, the halt and the first start on old logs found | |
| [six-more-models](six-more-models.md) | Models of the record, the inquiry's length, guessed forks, vouches, sweeps and stray objects | |
| [fuzzing](fuzzing.md) | Which parsers have been fuzzed, for how long, and what that found | |
| [assumptions](assumptions.md) | Our use of Raft, Linux, S3 and Connect, checked against their sources | |
| [audit-of-sets](audit-of-sets.md) | Extending the audit to storage sets, blocks, groups, erasure and all clients | |
| [checking-the-promises](checking-the-promises.md) | An independent check of every promise through every client, with recoveries that lose commits | |
| [auditing-release-7](auditing-release-7.md) | The audit copies inboxes in all four languages, strikes during an overload, and rolls with the earlier clients | |
| [testing-release-8](testing-release-8.md) | What independent tests found in the fixes for 0.8.0, and the leads that are left | |
| [release-8](measurements/release-8.md) | The main job, an archive and the faults at full size, most in turn with release 0.7.0 | |
| [release-7](measurements/release-7.md) | The last runs and checks of release 0.7.0, with those that were not finished | |
| [audit-runs](measurements/audit-runs.md) | The results of the audit and of the long scenarios, by commit | |
| [close-reading](close-reading.md) | Faults that a close reading of the event path found | |
| [second-close-reading](second-close-reading.md) | Faults that a close reading of backups, feeds and pacing found | |
| [suspicions](suspicions.md) | What became of the suspicions that independent tests had left open | |
| [caveats](caveats.md) | What became of each caveat and contradiction in the manual of b4c77bc | |
| [smaller-types](smaller-types.md) | Moving jobs out of `Machine` and `Replica`, duplicates, and the counts of 0.6.0 and 0.7.0 | |
| [a-trial-for-each-issue](a-trial-for-each-issue.md) | How each known issue is shown, and the fixes that were left | |
| [replaced-tests](replaced-tests.md) | Checking that rewritten tests are as strict as the old ones | |
| [unsteady-tests](unsteady-tests.md) | Tests that failed now and then, and why | |
| [one-word-one-place](one-word-one-place.md) | Removing duplicates, dead code and private words | |
| [manual](manual.md) | One advisory for past losses, what running the steps showed, and what bounds the length of each page | |
