# Deterministic simulation

This simulation was [deleted](../wider-search.md#the-simulation-of-the-pure-cores-is-gone) in d838bb1.

## Problem

The bugs that break the promises need three or four faults in the right order within milliseconds. Real
processes reach such orders rarely and never twice. So `internal/testing/sim` runs the production code of a whole
cluster and its workers in one goroutine, from one seed.

```sh
go test ./internal/testing/sim                                                   # 400 fixed seeds, the stories, and the replay check
go test ./internal/testing/sim -run TestSeeds -sim.count 100000 -timeout 0 -v    # many seeds, on all cores
go test ./internal/testing/sim -run TestSeeds -sim.seed 242 -sim.count 1 -sim.trace 1   # replay one; 2 adds every message
```

A seed replays exactly on the same commit. Any change to the code under test may change its course, so the
seeds named below show their bugs only on the commit before the fix.

## What is real

| Real | Stand-in |
| --- | --- |
| `consensus.Core` and `consensus.Disk`, with Raft and the witness | `consensus.Node`'s goroutines and connections |
| `wal`, on `disk.Mem` | the front door, and the wiring of `replica` |
| `state`, `lanes`, `wire`'s entries and bundles | the history store: sealing, merging and uploading are **not** simulated here |
| `holder`, the client's core | the application, which copies a numbered source into its shards |

A seed has 3 or 5 servers, 2 to 4 workers and 10 s of faults. It draws a random subset of 25 kinds of fault, so that
pairs of rare ones come up often. Then it heals, and every member must catch up, every shard of the pool take an append,
and every append get its answer. Two seeds in five have clocks far outside the drift bound, and skip promise 5 only.
At most a minority of disks is wiped, old or damaged at a time; all may lose power at once.

## Choices

- **Events over pure cores,** rather than the real goroutines under `testing/synctest`, which fakes time but does not
  fix the order in which goroutines run. The price is the stand-ins above.
- **Raft's jitter.** It comes from `crypto/rand`, and we expected to need `cryptotest.SetGlobalRandom` and one process
  for each core. The Core never ticks Raft and keeps its own timers, so that number decides nothing, and seeds run side by
  side. `TestReplayIsExact` compares whole traces.
- **Promise 1 is checked on the disks.** At a sample of commits, every disk is copied, loses power and is opened, and a
  majority must have the entry. Believing each server's own "synced" would test nothing.
- **Promise 5 is checked against true time,** also for a paused worker: what would `Held` say if it woke now?
- A seed takes about 55 ms of one core (measured on a shared machine). The profile is flat; a third is allocation.

## Bugs found

| Seeds | Where | What happened | Fix |
| --- | --- | --- | --- |
| 1692 | `wal` | A truncated segment made the log give a write's number and place to another write. Sectors of the first came back after a power cut, and the two passed for one. The header did not parse; with less luck an entry would have read back wrong. | Each sector carries the checksum of its write's header. |
| 242, and 12 more of 3,000 | `consensus` | Unsure servers with frozen clocks borrowed time from each other's census messages, and each loan sent more of them. The run reached 42 GB, and was at first blamed on a planted bug. | Only a running clock lends time. The simulation now fails on a storm of events, and names a seed that does not end. |
| 2030, 2402 | `holder` | A worker started with its clock below zero, after a backward step. Instants that were never set then lay in the future, and lost appends were never sent again. | The client's time scale starts at a fixed origin. |
| 4035 | `consensus` | The leader's only copy of an uncommitted entry was damaged. It could neither commit nor finish a handover, and led for ever. | It steps down. |
| 26218 | `consensus` | A server lost its snapshot in a blackout, and with it the membership. It asked only the founders for another, but the one server that had one had joined later. | Every write of the log carries the membership at its start, not only the changes since. |
| 41152 | `consensus` | The same damage, found while running, and then the other two rebooted. They waited for ever to copy the freshest log. Only a server that had *started* damaged could drop an entry that nobody else ever had. | Damage to an uncommitted entry makes a running server unsure too, and so lets it drop the entry. |

One check was itself wrong. Seeds 3302 and 3519 removed a received snapshot from under a running server, which stopped
with a clear error, as it should. The simulation excused a stop only after an I/O error or a full disk. It now also excuses
"file does not exist", for just the file that it removed, and in just that run of the server.

## The one state in which a healed cluster waits

Seed 9139 found no leader in 30 s. Damage had hit the unused space of server 1's log, where nothing notices it, so the
simulation took that server for whole again and wiped server 3. Server 1 then lost power while it wrote entry 23 over that
place, and found the entry damaged. Server 2 never had it. So two disks of three were harmed at once.

The entry was not committed, but the same three disks result if servers 1 and 3 commit it, a client is told, and then one is
damaged and the other wiped. Dropping it would lose a confirmed append in that other run, so waiting is right.

The status was wrong, though. It waited "for a server that has them" when all had said that they do not, and suggested
emptying the folder, which would have accepted the loss without a word. It now says that the entry may have been
committed, and names the servers whose disks must come back or be vouched for.

We could have kept the simulation from harming the second disk, and would have lost the case. Instead its operator looks
once, 15 s after the healing (`impasse.go`). It acts only if the simulation's own records show this state: no leader, a damaged
entry that was never committed and that no disk can supply, and harmed, unsure voters that make a majority with its holder. The status
must then name harmed servers only, the operator vouches for just those, and progress is due within the same 30 s as ever.
`TestADamagedEntryThatWipedServersMayHaveHad` pins the wait, both remedies, and that one wiped server fewer needs none.

## Can the checks fail?

Yes: see [planted bugs](../planted-bugs.md), which also says where the simulation is weak.

## Seeds run

| Code | Seeds | Result |
| --- | --- | --- |
| Before the fixes for 26218 and 41152 | 1 to 40,000, and a part of the next 5,000 | those two failed |
| After them | 1 to 400, and 25,001 to 35,000 | all passed |
| `0b03ee8` | 1 to 100,000 | 9139 failed |
| `9e9fbc5` | 1 to 100,000 | all passed |
| `aa71759` | 1 to 100,000 | 72326 and 80223 failed |
| `93a0ee8` | 1 to 100,000 | all passed |

In seed 9139 one server had lost writes, and another's copy of the last entry was damaged. That entry might have been committed, so waiting
was right, and the check was wrong to demand progress. It now demands that the status names whom to vouch for (`impasse.go`).

The seeds take about 5,500 seconds of one core, and were split over several machines with `-sim.seed` and `-sim.count`. The last two bugs each
showed in one seed of about 40,000. Their fixes changed the course of the seeds, so each has a story of its own, which fails without the fix.

## Two gaps in repair

Any change to the messages gives every seed a new course, so these two may be older than the changes before `aa71759`. Neither gave a wrong answer. `93a0ee8` mends both.

- **72326: a server stopped where it should have repaired.** It drops a damaged, uncommitted tail by writing the entry before it again. That entry was damaged too, which
  nobody had yet read, so the write failed. It now reads that entry before it shortens its log.
- **80223: the cluster waited for good.** The freshest log began after entry 40, and its snapshot was damaged. Another server had entries through 42, but knew only 39 to be committed.
  It asked for entry 40, was told that this was compacted, and waited for the snapshot. The refusal now names the entry that the log begins after, and a server that holds it copies on from there.

Each has a story in `consensus/repair_test.go` that fails without its fix. The first attempt at one for 72326 passed without the fix too. So did a later one, in which the other server was unsure: it
copied the log, and that read found the damage in time. A review of the two fixes found two more gaps of their kind, which no seed had met ([log repair](../log-repair.md)).
