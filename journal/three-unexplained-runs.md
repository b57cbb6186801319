# Three runs that reported a broken promise

## The problem

Three runs of driftlab before release 0.7.0 ended with "broke a promise", and none was traced. Their messages were not kept, so what follows are
reproductions, at 93bd355b unless said otherwise. **None of them lost an event or gave a wrong answer.** In each, the lab had been unable to check something, and called that a broken promise.

## A steady run with an archive and a retention

[The run](keeping-up-with-the-archive.md#measured) was `harborline-steady` at full size. We repeated it on one VM of 32 cores, and took cores away with `taskset` in place of the ones that the host had taken.

```sh
driftlab run scenarios/harborline-steady.toml --tls --set duration=120s --set history.retention=100s \
  --set history.window_bytes=60000000 --set history.archive_after=10s --set history.bucket_delay=20ms
```

| | Cores | The group's lag at p99, s | Events read back from each server | Violations |
| --- | --- | --- | --- | --- |
| The run in question | 32, with 3.8% steal | 74 | Not kept | One, not kept |
| Its clean rerun | 32 | 49 | Not kept | None |
| Seed 1 | 24 | **73.9** | 65,006,341 | **One** |
| Seed 2 | 32 | 48.9 | 64,994,643 | None |
| Seed 3 | 20 | 47.6 | 65,005,259 | None |

The violation was "promise 2: at 150.0268 s, 1154118 readers that follow a stream had still not got its last event, or the erasure had not ended".
The lab ends its readers 30 s after the load. A group that is 49 s behind catches up in that time, and one that is 74 s behind does not. Every event that the group did get was the right one.

To tell a slow group from one that is denied events, we starved the readers' process of CPU at a twenty-fifth of the load. Starved to the end, it gave the same message. Set free 15 s into the drain, it read every event.

- **The earlier guess was probably wrong.** It was that the age rule had passed the lab's own read-back, which happened in none of the three runs. The old run also has figures, so at least one server was read to its end.
- **What is not shown** is that the lost message was this one, and that the group of seed 1 was still reading in its last second. The lab now says whether it was.
- **The lag itself is a fault of speed, and is still open.** It does not follow the number of cores, since 20 did better than 24.

## `zone-returns` on a disk that filled

In [that run](measurements/release-7.md#the-storms), one server stopped and another could not be read back. We ran the scenario with 100 workers and large events, on an ext4 file system of 1.2 to 9 GB.
In some runs another program took all free space for 150 ms of every 250, which makes a stop likely.

| Runs | The server's fault | Space | Outcome |
| --- | --- | --- | --- |
| 4 | `power_loss` | Never freed | In each, some servers could not be read back. They lacked runs, or could not confirm that they were up to date. In one run none answered |
| 5 | `power_loss` | 2 GB freed after the load | Four filled up again. In one of those **a server stopped,** and in another three could not be read back |
| 4 | `power_loss` | 8 GB freed before the read-back | All five servers had every confirmed event |
| 1 | `power_loss` | Taken and given back, and then freed | **Two servers stopped, and one did not start.** After a restart, all five had all 50,304 events |
| 1 | `kill` | Never freed | No server stopped. One had left runs to its peers, as a full follower does, and so could not be read by itself |
| 3 | `kill` | 8 GB freed before the read-back | No server stopped, and all five had every confirmed event |
| 1 | `kill` | Taken and given back, and then freed | No server stopped, though all five met a full disk. All had all 50,304 events |

**The servers stopped because of the lab's fault injector.** To take unsynced writes back at a power loss, it keeps an undo log on the nodes' disk, and notes each sync there.
When that note did not fit, the sync returned "no space left on device", though the real one had succeeded. A server must stop after a failed sync, since the kernel may have dropped the data.
Every stop named a path in the undo log, and none came with `kill`, which needs no such log.

The undo log also kept the disk full. It links to each deleted file, and a deletion must itself be logged, so the nodes could not give up their ballast. And it [damaged itself](bugs/undo-log-is-damaged-by-a-full-disk.md).
Besides, five servers on one disk each count the same 256 MiB as their own reserve.

## A zone's loss whose comparison timed out

In [that run](five-years-on-separate-machines.md#a-zone-is-cut-off-for-25-s), a server that had returned was still catching up. We killed a server for 15 s at 10,000 events a second, with one storage set, and starved it of CPU from its return.

| The server runs for | Outcome |
| --- | --- |
| 4 ms in 300, in two runs | The comparison took 19 and 27 s, and all copies agreed |
| 2 ms in 1,500, until the read-back | "promise 7: not every node has a whole copy: context deadline exceeded". No copy had been compared. That server then gave all 209,957 events |

`Verify` keeps "differs" apart from "could not be compared", and the lab joined both under one heading. This reproduction ran out of time a step earlier than the original seems to have, which had compared the other zones.
The copies of the original run are gone, so they stay unchecked.

## What was changed

A violation that begins with `not checked:` says that the lab could not tell. It fails the run with the exit code 1, as before. [The bug's file](bugs/lab-calls-an-unchecked-promise-broken.md) lists the cases.
With the change, the slow group, the starved server and two runs in which the injector stopped servers all failed under that name. In one of those two, three servers stayed down, so nothing could be read back.

| Option | Why not |
| --- | --- |
| Wait for as long as a group or a server makes progress | Runs that fail today would pass, and a group that is 74 s behind should fail |
| A list and an exit code of their own | Each script that reads `violations`, or tests for the code 1, would pass an unchecked run until it was changed |
| Let a sync succeed when its note does not fit | A later power loss would take back synced data, and so report a loss that the product did not cause |
| Keep the undo log on another disk | Its links to deleted files must be on the nodes' file system |
