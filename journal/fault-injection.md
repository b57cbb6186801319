# Injecting faults into real processes, without root

## The problem

The scenario format asks for silent partitions, slow links, slow and full disks, power loss and old disks, on real
processes, under loads at which the same run also measures a p99. It must work for a user who is not root, and a
scenario that uses no such fault must pay nothing for them.

## Network: a wrapper in the target, not a proxy

| Option | Why not, or why |
| --- | --- |
| `iptables` and `tc netem`, or network namespaces | The most faithful, but need root, or user namespaces that many hosts turn off |
| A TCP proxy in front of each port | Doubles the sockets and system calls of every run that has one partition. The kernel is already the main cost at 40,000 connections, and the proxy would need 80,000 open files |
| **A wrapper around `net.Conn` in the target process** | Two atomic loads and two uncontended locks for each call while calm; absent unless the scenario has a fault that needs it |

None of the first two was built. The wrapper reads its orders from a mapped file, as the clock shim does, so a change
needs no help from the process, and outlasts its restart.

A stream cannot lose bytes in the middle, so a partition *holds* them, as TCP does. What makes it silent is the rest:
a close is queued behind the data, the far end's close is hidden even from a `Read` already in the kernel, and a dial
hangs. For `slow_net`, a goroutine reads ahead and stamps each arrival. Sleeping in `Read` would delay packets one
after another, and turn 40 ms of delay into a cap of 25 reads a second.

**Wrong guess.** We first thought that one end of a connection need know who the other is. But a gateway cannot know that
the server it dialled is the one being cut off from clients, so the server must. The peer port therefore labels a
connection only once its handshake has named the far end.

What the wrapper cannot do: the kernel still completes a TCP handshake for a process that is cut off, and closes its
sockets visibly if it is then killed.

## Disk: one undo log for power loss and rollback

| Option for `power_loss` | Why not, or why |
| --- | --- |
| Buffer writes in the process until it syncs | A plain `kill` would lose them too. That hides the bug in which a restarted server trusts bytes that it never synced |
| FUSE (LazyFS), or `dm-flakey` | Need root or `/dev/fuse`, and change every sync's cost |
| **Log the old bytes before each write; take back the unsynced writes after the process is dead** | The real disk sees the real writes and syncs. Works on a paused process, and across restarts |

For `rollback` the target is chosen only when the fault starts, so a copy from `age` earlier would have to be taken of
*every* server. A copy is crash-consistent only if the server is stopped meanwhile, and a leader that is silent for
250 ms is deposed. The undo log already holds the answer: taking back *every* step after some moment leaves exactly what a
kill at that moment would have left. Removed files are kept as hard links. Nothing is copied or paused.

The price is one more read and write in the page cache for each write, in runs with these faults only. It has not been
measured apart from the rest. In `bad-disks`, on a shared machine, a rollback of 8 s took back 3,000 to 4,000 steps in 0.6 to 0.8 s.

A failed sync uses the log too. Linux marks the pages clean after reporting the error, so a retry succeeds without
them. The wrapper takes the writes back at once, and a server that retried would be caught.

**A process without power stays stopped** until it is due to return, and is killed only then. SIGKILL at once would make the
kernel close its connections, and peers start an election at once when they see that. Real power loss is silence, then a reset.

`corrupt` aims at the start of the newest log segment, because a recycled segment's end is dead space in which a flip
would test nothing.

**A faster product weakened two faults.** When background files went from a sync for each MiB to `WriteBack`, the wrapper passed the new
call straight through, so `slow_disk` and `fail_sync` no longer struck there. No test failed; a review found it. A MiB costs one delay again
(7f0325a), and with that `ci/leader-slows`, `ci/half-broken` and `mayhem` pass. Runs of these faults since ef18c52 had the weaker form.
