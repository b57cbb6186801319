# A trial for each known issue

## Problem

Of 39 known issues, 24 had no trial. Several had only been reasoned out, and nobody had seen them. Seven trials belonged to no row. So nothing would have told us
that a row was wrong, or that a change had ended it.

## What we did

Each row now names a trial, and each trial is named by a row or an assumption. `TestKnownIssuesAndTrialsAreInStep` checks both ways. All 22 earlier trials still failed for their stated reasons.

| A fault that needs | How the trial gets it |
| --- | --- |
| Ten minutes | The server's [false clock](time-shim.md) runs ten times as fast |
| A kill within one second of a merge | The storage nodes' clocks run at a fiftieth of their speed |
| A sweep over millions of streams | 100 streams in a slow archive make as long a sweep |
| macOS | seccomp fails the one socket option that macOS lacks. That shows the cause, and is no run on macOS |
| A slow network | The [injected faults](fault-injection.md), since not every kernel has netem |
| A power cut between sending an entry and syncing it, or a stop with an empty log | A test of `consensus` on virtual time. Real servers log a tick too often to be stopped there |

Each trial has a control, and we saw both. Three first attempts showed nothing, or the wrong thing:

- A trim on a full disk did free a run that kept one small event, probably because the room that the log's ballast gives up holds so small a rewrite. The trial keeps 5 MB.
- The trial of a late size rule failed as we had hoped, but so did its control. We had left out `--prefix`, and the rule matched no stream.
- A node behind a link of 40 kbit/s piled up no runs. We think that it then hears too little of its peers, and merges by itself.

The waits of a crowd needed the most tries. These are the longest waits of single runs on a shared machine, with each worker appending twice a second. The bound is 1 s.

| Fault | Did not show | Showed | The trial's control |
| --- | --- | --- | --- |
| The leader's zone receives nothing | 0.5 s with no worker in that zone | 1.4 to 2.4 s with a third there | 0.02 and 0.3 s |
| A zone loses its link to the leader's | | 1.8 s | 0.03 s, but 1.6 s beside a benchmark |
| A gateway falls silent, with no UDP | 0.5 s with 3,000 workers and cores to spare | On two cores, 0.97 and 2.8 s with 4,500, and 4.5 s with 6,000 | 0.14 s |
| A gateway's certificate is revoked | 0.35 to 0.7 s in five of seven runs with 3,000 to 8,000 workers | 1.0 and 1.8 s in the other two, and 14 s with 6,000 on two cores | 0.5 s |

The trial of repeated HTTP appends showed that the stall never ends, where the row had said "over a minute". [That one is fixed](bugs/repeated-http-appends-feed-their-own-backlog.md).
That one feed needs a free core at each end is a limit of capacity, and moved to the limits.

## Fixes that we looked at and left

None of these was built.

| Issue | Idea | Why not |
| --- | --- | --- |
| A pipe's reader dies | Leave a process behind that learns the reader's exit status from a pidfd, and takes the position back if that is bad | It needs Linux 6.15. `grep` exits with 1 when all is well, so its events would come again for ever. In `feed \| jq \| load` the reader succeeds while `load` dies. And the shell of `$(...)` runs the next feed before it ends. So [the argument](what-cannot-be-told.md#a-pipes-reader-that-dies-after-it-has-read-everything) stands |
| A client trusts a revoked certificate | Doors tell clients the bars | A client gives its key to the first door that it dials, so only one that had reached a true door before would be safe. No command is such a client, and nor is curl. The CA would still have to be replaced |
| | Each door staples a fresh proof from the servers | Clients could not connect while there is no leader, for stale reads or a vouch. One that accepted a door with no proof, as during an upgrade it must, would accept the thief too |
| A hung archive delays a backup | Leave a node after one silent request, and not three | That saves 40 s in a rare fault, and lets one lost request fail the backup of a lone server |
| A bucket lists late | Wait for as long as the object exists | If lists and reads reach different places, the node would wait for ever and report nothing |
| macOS | Set `TCP_RXT_CONNDROPTIME` | It may well work, but we have no machine on which to see that |
