# A merged run's way into the archive

## The problem

With a machine of 8 cores for each server, the archive took 26 to 40 MB/s at every load, and cores were idle. Twice the customer's load needs about 80.
[An earlier entry](keeping-up-with-the-archive.md) had found that nothing waited for the bucket. That was true only while merging was slower still.

## Where the time went

We followed groups of 16 windows through three real servers of e94dab29, with TLS, at 100,000 events/s. A group has 3.6 million events, and 67 bytes for each once it is merged. The bucket was the lab's, with 20 ms
for a request and 90 MB/s for a connection. Everything shared five busy cores and kept its data in memory, so the waits are long, and the CPU and the bytes say more. The times are those of two groups.

| Stage | Who | Seconds | Its limit | µs of CPU for an event, on each node | Its limit | Bytes written | Bytes sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Merging | A follower | 15.9, 18.4 | 1.3 on three cores | 2.0, as measured earlier | 1.1 | 67 | |
| Comparing with the parts | The same | 7.7, 6.5 | 0.4 on three cores | 0.62 | 0.3 | | |
| Copying | The other two | 3.2, 2.2 | 0 | 0.17, and as much at the sender | 0 | 134 | 134 |
| Comparing the copy | The other two | 7.2, 5.8 | 0.4 | 0.62 | 0.3, on one node | | |
| Checking the file, and uploading | The leader | 2.7, 2.9 | 0.45 | 0.37 | 0.15 | | 67 |
| Reading back | The leader | 1.5, 1.7 | 0.5 | 0.12 | 0 | | 67 |
| Fetching the index, and reading again before the deletion | All three | 1.5 to 2.3 | 0.5 | 0.13 | 0.05 | The index | 210 |
| Listing for the collector | The leader | 0.2 | 0.1 | | | | |

The limits of the transfers are the bucket's speed with 16 connections, and the requests that must follow each other. Those of the CPU are [the codecs'](merging-once.md#the-roofline), and one MD5.

**The last four stages were one loop on the leader, with one run at a time.** It took 6 to 6.7 s for a group, which is 36 to 40 MB/s, and it computed for about a third of that time. A group is due every 3 s at the target.
On quiet cores the loop took 4.6 s. For some groups the next round began before the leader's ledger showed the commit, and then read the object a third time.

On separate machines a second limit showed. A link carried about 550 MB/s, in and out together. At 1.2 million events/s the leader needs 475 for bundles and sealed windows, and each pass over the merged runs takes about 80 more.
The leader made four passes, and had room for one.

## The first design: the same steps, overlapped

A round uploads up to three runs at once, and reads each back, while it adopts two earlier ones. It commits them together. It passes over the last round's runs once, in case its ledger is behind.

An object must still begin where an earlier one ends, or [it may be of no use after a loss](bugs/accept-loss-refuses-an-uncommitted-object.md). So the parts go side by side, and the requests that complete the uploads go in order.
After a failure the next round sends one run at a time, since three unfinished uploads could fill an archive that has room for one.

| Five merged runs that wait, on five quiet cores with the bucket among them; single runs | MB/s until all three nodes have dropped them | Bytes that the leader read for an event |
| --- | --- | --- |
| Before | 51 | 401 |
| One upload at a time, beside a read-back and two adoptions | 66 | 320 |
| Three uploads at once | 69 | 302, with runs that are 7% smaller |

So short a backlog is mostly the filling and emptying of the pipeline. The last row committed its five runs at 89 MB/s, and the mock was then the slowest part.

Hashing was a matter for the appends. Sixteen parts were hashed at once, with MD5 and, without TLS, with SHA-256 too, which took every core.

| An upload of 240 MiB on five cores, three times each | Seconds | Seconds of CPU, with the receiver's | A timer's lateness meanwhile, p99 |
| --- | --- | --- | --- |
| Before | 0.36 | 1.1 | 20 to 30 ms |
| MD5 on one core in four, with pauses | 0.7 | 1.3 to 1.4 | 13 to 15 ms |
| And the signature covers that MD5 alone, as it does over TLS | 0.63 | 1.05 | 1.5 to 2.5 ms |

## The second design: the merger uploads

This one was built, and [taken out again](#why-the-second-design-was-taken-out) before any release. It is kept as [a patch](patches/the-merger-uploads.diff).

From version 8, a follower says in its list that it uploads its merged runs, and names those that it has stored. No peer copies a run that is about to leave. The leader reads the object once, compares it with its own windows as it
would have compared the copy, and commits it. The other two read the object after the commit, and all three give up their runs through the same gate as before.

A follower takes its word back after any failure, and if no commit follows in time. The word also lapses by itself, in service time. The run is then copied, and the leader uploads it. A peer copies it after a minute in any case.
Followers do not upload during an erasure, a move or a change of members, or in a set that the leader is not in. What a follower leaves behind is what a deposed leader can leave, so nothing new has to be cleaned up.

Two checks were dropped.

- **The third node no longer compares.** Its comparison had decided nothing. If it failed, that node merged by itself, and then gave up its own run for the committed object on the object's checksums. So did any node that was too slow to copy.
  As before, a run is committed only once its merger and the leader have compared it. A fault on that third node now goes without its line in the log.
- **The leader does not read a follower's object a second time,** if it has read all of it within the last minute and has not uploaded that name since. It makes the gate's other checks again.
  What is given up is noticing rot in that minute, which the other two nodes' readings still do. [Patches](erasing-by-patches.md) have the same rule.

The patch's Spin model, `sent.pml`, lets any node merge, copy and upload at any time, with wrong merges and spoiled uploads. It finds a loss or a wrong commit for each of three rejected rules. The simulation's ordinary seeds reach the whole protocol but for a failed comparison.

| | The first design | The second |
| --- | --- | --- |
| **Five groups from their windows on, on five cores; single runs** | | |
| Bytes that the leader read, from files and sockets, and wrote, for an event | 371 and 123 | 67 and 3 |
| Bytes that all three nodes wrote, to files and sockets | 249 | 131 |
| Copies of a merged run on disks, and comparisons | 3 and 3 | 1 and 2 |
| Seconds | 34.5 | 29.6 |
| **A machine of 8 cores for each server, with SeaweedFS, from 0.8 to 1.2 million events/s** | | |
| MB/s into the archive | 25 to 30 | 55 to 60 |
| What the appends carried | Under 1 million, with waits of 0.2 to 0.4 s | 1.2 million, with waits of 40 to 85 ms |
| Changes of leader | 4 | 0 |
| MB/s with the machines swapped | 35 to 50 | 45 to 55 |

The host took more from the first design's machines in the first pair, and up to three cores in the second pair. In that pair neither design was level at 1 million.

At first we kept the second, since the first cannot fit the leader's link at 1.2 million. It costs about 350 lines, two fields of a message, and some 60 more windows on each node, which stay until the commit.

## Why the second design was taken out

Within an hour, a full-size run and an independent test found three stalls in it. Two of its checks were also weaker than those of release 0.7.0.

| Bug | The rule that was missing |
| --- | --- |
| [A new leader stayed in its round as a follower](bugs/new-leader-stays-in-its-round-as-a-follower.md) | No round waits for another node's round |
| [Two followers waited for each other](bugs/followers-wait-for-each-others-uploads.md) | The same |
| [One follower set the pace of the archive](bugs/one-follower-sets-the-pace-of-the-archive.md) | The leader can move every run by itself, whatever a follower says |
| [A slower peer could not put an object back](bugs/slower-peer-cannot-put-an-object-back.md) | A node that has not read the object keeps what can replace it |
| [The leader gave up its runs on an earlier reading](bugs/leader-gives-up-its-runs-on-an-earlier-reading.md) | The gate reads the object itself, each time |

The first design has all four rules by its shape, since only one node uploads and every node has the run. We worked out what the second would need, and built none of it.

- A follower would begin an upload only once the run before it is stored. That ends the waits, but the two followers would then upload by turns, and one upload at a time was too slow before.
- The leader would upload any run that it has, and would copy a run soon after it is due. A follower's upload would have to end when its node begins to lead.
- The leader would read each object twice, and the third node would compare it with its windows. That takes back one of the three passes that were saved, and the comparison's CPU.
- A peer with only windows would need a way to replace a lost object. Its own merge may have another name, since it may know of other trims.

Each of these costs a part of the gain, and only separate machines could show what is left. So we went back to the first design. **By the table above, that costs between a tenth and a half of the archive's highest rate:**
25 to 50 MB/s, in place of 45 to 60. At 1.2 million events/s the leader's link is the limit again.

## Options that were not built

| Option | Why not |
| --- | --- |
| One follower uploads everything | It needs no order between nodes. But it must copy half of the runs, and its link would be the next to fill |
| Both followers compare, and the leader commits on their word | It spares the leader 0.6 µs an event, but keeps one copy and adds a read-back on the followers, which have the fewest idle cores |
| The leader commits on the merger's word, and every node compares before it deletes | A wrong merge would be found only after its commit, and undoing that needs new states |
| Objects may appear in any order | It would make a known refusal of `set accept-loss` the usual case |

## Wrong guesses

- We expected the read-backs to cost much CPU. All four together took 0.5 µs an event, which is less than one comparison. They cost time and bandwidth.
- We expected one upload at a time to be enough, if all else overlapped it. An upload spends most of its time on eight requests in a row and on the store's joining of the parts.
- We took the model's "any node may do anything at any time" to cover every timeout and fallback. It did so for safety alone. It had no rounds and no check of progress, so it could not find a stall.
- The pauses in hashing alone only halved the timer's lateness, since the library's own SHA-256 still ran on every core.

## What stands in the way

**1.2 million events/s with a level backlog was not reached with either design.** The leader makes four passes over each merged run, and at that rate its link has room for one.
With the second design the backlog was level at 0.8 million, and about level at 1 million in the quieter pair. These were its limits:

- At 1.2 million, no more than three merged runs waited on a node, and the windows piled up instead. Sealing fell behind first, with 14 to 29 unsealed windows, and merging then gave way to it.
- The leader's link carried 300 MB/s in and 275 out, which is all that those machines have. In a later run with more sorts at once, copies of windows waited for that link at 1 million, and the backlog grew.
  The leader fetches every sealed window, at 96 bytes an event, and served most of a consumer group's reads.
- The leader's comparison takes 0.7 of a core at that rate, most of it in zstd.
- Windows that are [merged straight to the top level](merging-once.md) are merged long before they are due at the default age, so their run is still copied. The leader then makes two passes. That has not run at this rate.
