# A command under `run` sees its unit's limits

## The problem

`run` puts its command in a cgroup below its own. The unit's limits still bind there, but the new cgroup had no controllers, and so no files that name them.
Java, Node.js and Go read only their own cgroup's files. In a unit with 256 MiB and two cores, a Java job that ended well alone was killed for memory under `run`.

## The options

| Option | Verdict |
| --- | --- |
| Make no cgroup where the unit has limits | Production units have limits, so they would lose the protection that the cgroup gives |
| Mount the unit's files over the command's | It needs root and a mount namespace, which changes what the command's own mounts do |
| A threaded cgroup, whose parent may keep its processes | It has no memory controller and no `cgroup.kill` |
| Move only `run` itself aside, and refuse if the unit has other processes | It refuses every wrapper script and every nested `run` |
| Move all the unit's processes aside, enable the controllers and copy the limits | Chosen. The last command to end moves them back |

## What was measured

Linux 6.1 ran under emulation, with a cgroup made by hand as systemd would make it. systemd itself was not run.

| | Alone | Under `run` before | Under `run` now |
| --- | --- | --- | --- |
| Java 17's heap limit, MiB | 121 | 622, and killed | 121 |
| Node 20's, MiB | 259 | 1,288 | 259 |
| `GOMAXPROCS` | 2 | 4 | 2 |

A wrapper script, a nested `run` and three that overlapped all saw the limits, and left the unit as they had found it.
`TestACommandSeesTheLimitsOfItsUnit` uses plain folders, since a test machine may have no controllers to give.

## What it costs

While the unit is divided, no process can be started directly in its cgroup. With `Delegate=yes`, systemd starts its control commands in a cgroup of their own.
If `run` is killed, the unit stays divided until it stops or another `run` in it ends. A limit that is raised while the command runs does not reach it.

The commands of one unit take turns by a lock. The first version locked the unit's folder, which any user can open, so any user could keep `run` from starting.
The lock is now on a file that only its owner can open, and is taken only in a unit that has limits.
