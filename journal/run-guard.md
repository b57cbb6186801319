# Keeping every process of `run` within the lease

## The problem

`run` signalled one process group, led by a guard that killed it when `run` died. Trying it from outside showed two gaps.
`timeout` makes a group of its own, so `run job -- timeout 15 work` went on writing beside the next holder, and `run` said nothing.
And `kill -9` of everything named `driftproof` takes `run` and its guard together, which left the command running for good.

Others of the kind: `setsid`, daemons, shells with job control, a guard killed alone, and a paused `run`. The lease was also released
once SIGKILL had been sent, not once the processes were gone.

## Finding the processes

| Option | Verdict |
| --- | --- |
| A cgroup | Needs a delegated one, which cron jobs and containers lack. Nothing kills it when its owner dies. It is now [used as well](bugs/step-outlives-the-lease-while-run-and-guard-are-paused.md) where it is allowed |
| A PID namespace whose first process is the guard | Complete. But without root it needs a user namespace, which breaks `sudo`, and containers forbid it. The command's ids, and so its pid files, would mean nothing outside |
| `ptrace` with `PTRACE_O_EXITKILL` | Complete. But setuid programs lose their rights, and debuggers and leak checkers cannot attach |
| A seccomp filter against `setpgid` and `setsid` | Breaks setuid programs too, and those that check the result |
| `run` as a subreaper, with the guard beside the command | When `run` is killed, the orphans go to init, and the guard cannot tell them from strangers |
| **The guard as the command's parent and a subreaper, and `run` as one above it** | Chosen. Either finds every descendant in `/proc` when the other dies. The guard is done when `wait4` says that it has no child |

The guard also keeps the deadline, which `run` sends it on the boot clock. So pausing `run` no longer matters.

## When both are killed or paused

Only the kernel is left. `PR_SET_PDEATHSIG` reaches one child. A third process would just be a third to kill.

A pipe end with `O_ASYNC` signals its owner when the other end closes. The owner may be a process group (`F_SETOWN`), and the signal may be
SIGKILL (`F_SETSIG`). The guard holds both ends of one such pipe for each group, so whichever closes first fires the other, and the
command inherits nothing. It needs no privilege. For a pause, a POSIX timer sends the guard SIGKILL 25 ms after the deadline, which then fires the pipes.

**What remains without a cgroup.** The command's first group is covered before it starts, and the group that its first process may make as it starts.
Any other new group is covered within 40 ms, so one made in the last 40 ms before *both* are killed is left to
[the sentinel](bugs/process-group-made-as-the-guard-dies-lives-on.md). macOS has neither subreapers nor `F_SETSIG`.

## Cost

Measured on a machine at a load of about 40 on 32 cores, with 440 processes.

| | |
| --- | --- |
| Listing `/proc`, with known strangers not read again | 0.4 to 1 ms. At every look, the guard took 6% of a core |
| Reading only the ids given out since the last look (`BenchmarkLook`) | 19 µs, when few were |
| The guard, while the machine gave out 1,500 ids a second | Still 7% of a core, since it then lists `/proc` each time. A quiet machine was not measured |
| `run job -- true`, before and after | 74 and 142 ms, in one run of ten each. The guard now has to start up fully, and lists `/proc` before it reports |

`TestRunLeavesNoProcessBehind` starts workers in four ways, under eight endings. In the paused cases it checks that none is alive when the next holder runs.

## The signals in full

| When | All those processes get |
| --- | --- |
| no renewal is confirmed and only `--grace` is left of the lease, even if `run` itself is paused. `--grace` is by default, and at most, a fifth of the lease | SIGTERM, then SIGKILL 50 ms before the lease runs out |
| the lease is revoked | SIGTERM, then SIGKILL after `--grace`, or sooner if the lease would have run out |
| the command exits | SIGKILL. The lease is released once they are gone |
| `run` or its guard is killed, even by SIGKILL | SIGKILL, from whichever of the two is left |
| both are killed, or both stay paused | SIGKILL, from the kernel. This reaches each process group that the guard has seen, and the guard looks every 40 ms |

`run` passes SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1 and SIGUSR2 on to the command's group, and keeps the lease until the command exits. Ctrl-Z is ignored.
