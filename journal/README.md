# Journal

Why Driftproof is as it is: each file has a problem, the options with their numbers, and what failed. [The docs](../README.md#documentation)
describe the product.

| File | About |
| --- | --- |
| **Leases and the state** | |
| [leases-and-fencing](leases-and-fencing.md) | What other systems do about leases, fencing and failover, and what was taken from them |
| [service-time](service-time.md) | Counting leases in ticks of the log; grace; deaf sessions |
| [pool-dealing](pool-dealing.md) | Sharing a pool's shards among workers |
| [state-layout](state-layout.md) | Millions of shards in memory, and their snapshots |
| **Replication** | |
| [consensus-core](consensus-core.md) | A core that never touches the disk |
| [elections](elections.md) | Elections, handover and timers |
| [unsure-servers](unsure-servers.md) | Keeping a server with an old disk from counting |
| [log-format](log-format.md) | Telling a torn write from damage |
| [log-repair](log-repair.md) | Mending a log or a snapshot from a peer |
| [node-connections](node-connections.md) | Connections between nodes, and their certificates |
| **History** | |
| [history-store](history-store.md) | Sorted runs that depend on the log alone |
| [feed-positions](feed-positions.md) | A position that is good on every server |
| [slow-readers](slow-readers.md) | Readers behind a follower's slow disk |
| [archive-and-retention](archive-and-retention.md) | Object storage, and deleting old events |
| [backup-and-restore](backup-and-restore.md) | Backups, and why a restore is a new cluster |
| **Clients and operators** | |
| [client-api](client-api.md) | The Go client's API and core |
| [choosing-a-door](choosing-a-door.md) | When a client leaves its door |
| [swamped-doors](swamped-doors.md) | Why a door that was short of CPU passed on almost nothing |
| [connections](connections.md) | A goroutine for each connection, or an event loop |
| [other-languages](other-languages.md) | HTTP/JSON and gRPC |
| [command-line](command-line.md) | The `driftproof` command |
| [caught-up](caught-up.md) | When a server may say that it is healthy and ready |
| [monitoring](monitoring.md) | Metrics and alerts |
| **Speed** | |
| [failover](failover.md) | Carrying leases over a failover, or granting them all again |
| [front-doors](front-doors.md) | Front doors: bundles, resending and push-back |
| [hundred-times](hundred-times.md) | What breaks first at 100 times Harborline |
| [speed](speed.md) | Where the wait went, on one machine |
| [tail-latency](tail-latency.md) | Each cause of the slowest 1%, and what a full machine does |
| [sparing-the-leader](sparing-the-leader.md) | Merges, readers and clients moved to the followers |
| [disk-limit](disk-limit.md) | Why 1 KB events fall behind on one disk |
| [separate-machines](separate-machines.md) | What real networks and power cuts found |
| [slow-paths](slow-paths.md) | Catching up from every server, and the slow seconds on separate machines |
| [soak](soak.md) | Thirty minutes of faults, and what grew in them |
| [leader-bytes](leader-bytes.md) | One connection, several, or doors that send to every server |
| [bundle-compression](bundle-compression.md) | Codecs and bundle sizes against the wait and the bytes |
| [baseline](baseline.md) | The commit that later ones are timed against |
| [peers](peers.md) | Comparing with etcd and NATS |
| **Checking** | |
| [simulation](simulation.md) | The deterministic simulation, and the bugs that it found |
| [unsure-model](unsure-model.md) | Model checking the unsure-server rule and lease timing |
| [driftlab](driftlab.md) | Scenarios on one machine and on many |
| [load-generator](load-generator.md) | An open loop that any process can take over |
| [history-checker](history-checker.md) | Judging a run from what workers leave behind |
| [fault-injection](fault-injection.md) | Faults in real processes, without root |
| [time-shim](time-shim.md) | A false clock for each process |
| [mayhem](mayhem.md) | Every fault at once, with and without enough cores |
| [planted-bugs](planted-bugs.md) | Whether the checks can fail |
| [fuzzing](fuzzing.md) | Ten minutes for each parser |
| [assumptions](assumptions.md) | Our use of Raft, Linux, S3 and Connect, checked against their sources |
