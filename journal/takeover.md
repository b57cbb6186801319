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
A new client ends the sessions in each file that passes three checks. Otherwise it does nothing, and the lease runs out as before.

## The argument

Let P be any process that can see `Held()` under a session in the file.

1. **The header matches.** It is a hash of the kernel's boot id, the file's device and inode, and the cluster's id. So the writer had this inode open under this kernel, or under a
   copy of its memory. An inode and its device number are not given out again while the file is open.
2. **The lock is free,** on a file system whose locks the kernel keeps by itself. The lock belongs to the open file, which lasts until the last process that shares it has exited or closed it.
   A client closes it only after all its leases have ended. So no P runs under this kernel.
3. **The session has had no renewal beyond the one in the file.** The service checks that in the entry that ends the session. So no P under another kernel has a lease that the dead one had not asked for too.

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
| A VM cloned with its memory, in which the worker is then restarted | 3, once the original has sent one renewal that the copy did not |
| A torn or stale write | Each line is 64 bytes and so lies within a page. A line can only be too old, and then 3 refuses |

**What no check can see.** A clone of a VM's memory has a second worker with the same session, and both see `Held()` from the instant that it resumes, with or without this file.
If the copy is killed and restarted before their renewals differ, its successor ends the session, and the original sees `Held()` until it hears of that or its lease runs out. Every byte in the clone is then
what it would be after a plain crash. So takeover adds no overlap to a history that had none, but it cannot mend that one. Tokens fence it as ever.
The door's view of the connection was considered as a fourth check. A clone that has the original's address can close that connection too, and a proxy hides it.

The file is written in the background and never synced. A renewal must not wait for a disk, and the file is of no use after a reboot. A crash between a renewal and its write costs the takeover, and nothing else.

Node.js has no `flock`. The TypeScript client runs the `flock` program on an inherited descriptor, and the lock stays with the open file when that exits.

## Who gets the shards

The successor ends the old session before it opens its own, so the shards go at once to whoever is least loaded. Handing them to the successor itself would save a move. But a worker that
crashes in a loop would then keep its shards for ever, and never fall silent for long enough to be [put on probation](sick-workers.md).

## Result

In `crash-restart`, a machine with 20 of 200 workers is killed and started again 1 s later. Its shards were held again 1.27 s after the kill at the median, and 1.37 s at most.

The scenario's first version also paused another machine meanwhile, and missed its bound of 2 s with 3.0 s. The paused one was not taken for dead. But it was dealt some of the freed shards, as any worker
is until it has been silent for half a lease, and those waited for it to wake. That case is now `crash-beside-pause`, whose bound allows for the pause.
