# A process group that is made just as `run` and its guard are killed lives on

## Found by

A reading of the journal and the code.

## How it showed

The process went on beside the next holder. Both must get SIGKILL within 40 ms of the new group's start.

## Cause

Once both are dead only the kernel can act, and it signals only the groups that the guard had found.

## Fix

`run` [uses a cgroup](step-outlives-the-lease-while-run-and-guard-are-paused.md) where it may. We had argued that elsewhere only a PID namespace or `ptrace` follows every
descendant, and those [change what a command can do](../run-guard.md). But the processes need not be followed, only recognised afterward.

So the cgroup's sentinel now runs without a cgroup too. `run` gives the guard a random soft limit on file locks, which Linux does not enforce, and which every descendant inherits.
Once the guard is gone, the sentinel kills each process whose `/proc/PID/limits` has that value. A variable in the environment would not do, since `env -i` drops it and some daemons overwrite it.

A process still escapes if that limit is set anew. An independent test found that `su` does so through `pam_limits`. A `run` within a `run` does too. That stays a known issue, and the warning stays.

## Cost

Without a cgroup, each `run` has one more shell, and reads every process's limits twice when it ends.

## Test

`TestRunEndsAGroupThatItsGuardNeverSaw` in `cmd/driftproof`, whose third case hides the cgroups.
