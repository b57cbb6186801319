# Taking over from a crashed worker

## Problem

A killed worker kept its shards for 11 s, though it is usually started again on the same machine within one. At 50,000 events a second that strands half a million.

The service waits because it cannot tell a dead worker from a paused one, whose `Held()` may still be true. Promise 5 needs only that no process
can see `Held()` under the session any more. The worker's own kernel knows that.

## Options

| Option | Why not |
| --- | --- |
| End the session when its connection closes | A proxy, a reset or a door's restart closes the connections of live workers |
| A fixed name for each worker, as with Kafka's static members | A second process with the name ends the session of a paused one |
| A file with the process id | Ids are reused, mean nothing in another container, and say nothing of forked children |
| A POSIX record lock | A forked child does not inherit it, and closing any descriptor of the file drops it |
| An abstract socket | Another network namespace does not see it |
| **`flock` on a file that names the sessions** | Chosen |

Each client makes a file of its own in a folder, locks it before it has its final name, and never unlocks it. A folder, and not one path, lets all workers of a machine share one setting.
A new client ends the sessions in each file that passes two checks, and the service makes two more. Otherwise it does nothing, and the lease runs out as before.

## The argument

Let P be any process that can see `Held()` under a session in the file.

1. **The header matches.** It is a hash of the kernel's boot id, the file's device and inode, and the cluster's id. So the writer had this inode open under this kernel, or under a
   copy of its memory. An inode and its device number are not given out again while the file is open.
2. **The lock is free,** on a file system whose locks the kernel keeps by itself. The lock belongs to the open file, which lasts until the last process that shares it has exited or closed it.
   A client closes it only after all its leases have ended. So no P runs under this kernel.
3. **The session has had no renewal beyond the one in the file.** The service checks that in apply. So no P under another kernel has a lease that the dead one had not asked for too.
4. **Nobody answers a roll call.** Apply gives the session a change that makes a client renew at once, and ends it only if no renewal comes in 200 ms. So no P under another kernel is running and in reach.

| Threat | What stops it |
| --- | --- |
| A paused predecessor: SIGSTOP, a debugger, a frozen cgroup | 2 |
| A forked child that outlives its parent | 2. It shares the open file. One that runs another program has lost the lease's memory too |
| The command of `run`, which acts on the lease with no `Held()` | 2. The guard and the command inherit the open file, and the guard exits only when all that it started are gone |
| A copy, a snapshot or a restore of the folder on the same machine | 1: another inode or device |
| Old contents written back into the same file | 2 while its owner lives, and then 3 |
| A disk or VM image that is booted elsewhere, or a reboot | 1: another boot id. A reboot cannot be told from a copy |
| Containers that share a volume | They share the kernel, so 2 holds across them. A sandbox with its own kernel fails 1 |
| NFS, SMB, FUSE or 9p, where a lock can lapse or be local to one mount | Only ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and overlayfs are used. From another machine, 1 fails too |
| A VM cloned with its memory, in which the worker is then restarted | 3, once the original has sent one renewal that the copy did not, and 4 before that |
| A torn or stale write | Each line is 64 bytes and so lies within a page. A line can only be too old, and then 3 refuses |

## A clone of a VM's memory

The first version had only three checks. Whoever forks a running VM would sensibly restart the worker in the copy at once, which is just when the third cannot help: the original renews only every 3 s.

| Option | Why not |
| --- | --- |
| Wait for the original's next renewal | A third of the lease, where the target is 1 s |
| Refuse while a door has the session's connection | A proxy keeps a dead worker's connection open, a clone with the original's address can close a living one's, and a quiet client uses datagrams |
| Put the VM's generation id in the header | Not every hypervisor has one, and an ordinary process has no general way to read it |
| **A roll call** | Chosen. It costs 200 ms, and uses the path of changes, which every client already waits on |

The close is answered at once, and the schedule ends the session. We first meant the successor to ask again until then. But a pool that has lost its last member holds its next deal for 400 ms,
so a lone worker would have needed over 1 s. Now the successor joins during the call. An acquire that would not wait is told to try again meanwhile, so `run --no-wait` still gets its shard.

The first roll call ignored [an answer whose number the copy had used](bugs/roll-call-ignores-an-answer-with-a-used-number.md), and was too short [during a failover](bugs/roll-call-ends-a-living-worker-in-a-failover.md).

**What is left, no system can see.** Take any service that gives a restarted worker's shards away within a time D that is shorter than a lease, and any client whose `Held()` needs no message.
Let H be a history in which a worker renews at time 0, is killed at t and is started again, with t + D inside its lease. The shard is held anew by t + D.
Now make H′ from H. Just before t the VM is copied with its memory. The copy takes the original's place in the network, and the original is cut off. In the copy all goes on as in H.
The service, the successor and its kernel get the same inputs at the same times in both, so the shard is held anew by t + D in H′ too.
The original gets the same inputs as a worker that is merely cut off, which keeps its lease, so its `Held()` is true at t + D. Thus either there is no quick takeover, or H′ has two holders.

**H′ has two holders with no takeover too.** From the copying until t, two processes have the same memory and the same clock, and both see `Held()`. No lease can prevent that, since `Held()` reads nothing else.
So promise 5 has always assumed that a running worker is not cloned, though the manual did not say so before. Takeover needs no assumption beyond that one. Outside it, takeover can make things worse in one way: if the original is also silent
during the roll call, the overlap comes back for up to a lease after the copy's death, and covers shards that the original got after the copying. Tokens fence it as ever.

## A predecessor that dies slowly

A killed process keeps its files until the kernel has freed its memory, and the guard of `run` keeps the lock until the command has gone. A successor that looked twice, 400 ms apart, missed 1 restart in 25 on a busy machine.

| Option | Why not |
| --- | --- |
| Wait in `flock` | It cannot be cancelled, and takes a thread or a process for each other worker of the machine |
| Look at the whole folder for ever | With n workers on a machine that is n² looks, each of which starts a program in Node.js |
| **Watch each locked file until it changes** | Chosen. A living client rewrites its file with each renewal, so the watch ends within a third of a lease |

The pause between looks is 100 ms, or a quarter of the time so far. That makes about 14 looks at a living neighbour at most, and 45 at one that is paused for an hour.

## Smaller decisions

The file is written in the background and never synced. A renewal must not wait for a disk, and the file is of no use after a reboot. A crash between a renewal and its write costs the takeover, and nothing else.

Node.js has no `flock`. The TypeScript client runs the `flock` program on an inherited descriptor, and the lock stays with the open file when that exits.
Java has none either, and [listens on a socket instead](java-client.md#takeover-without-flock).

## Who gets the shards

The successor has joined by the time that the session ends, and as the least loaded member it gets the shards. That saves the second move that the first version needed, which dealt them to the others.
A worker that crashes in a loop would keep its shards for ever that way. So a roll call counts as falling silent, and the successor of a young member is [put on probation](sick-workers.md).

## Result

In `crash-restart`, a machine with 20 of 200 workers is killed and started again 1 s later. Its shards were held again 1.27 s after the kill at the median, and 1.37 s at most.

The scenario's first version also paused another machine meanwhile, and missed its bound of 2 s with 3.0 s. The paused one was not taken for dead. But it was dealt some of the freed shards, as any worker
is until it has been silent for half a lease, and those waited for it to wake. That case is now `crash-beside-pause`, whose bound allows for the pause.

With the roll call, the same scenario gave 1.34 s at the median and 1.63 s at most, on a busy machine. A pool's only worker was also killed and started again at once, without waiting for its death. It was at work again after
0.35 to 0.42 s in Python, 0.44 to 0.54 s in TypeScript and 0.34 to 0.43 s with `run`, in 10, 10 and 25 tries, of which none missed.
Java's example had stored an event after 0.90 to 1.17 s in 8 tries, and after 1.3 to 3.4 s on a busy machine. That includes the start of its JVM, and a pause of 50 ms in its handler.
On ten free cores, a Java worker held its shard again 0.63 to 0.88 s after its process began, in 10 tries. Half a second of that passes before it has connected.
