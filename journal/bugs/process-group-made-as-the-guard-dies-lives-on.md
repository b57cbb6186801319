# A process group that is made just as `run` and its guard are killed lives on

## Found by

A reading of the journal and the code.

## How it showed

The process went on beside the next holder. Both must get SIGKILL within 40 ms of the new group's start.

## Cause

Once both are dead only the kernel can act, and it signals only the groups that the guard had found.

## Fix

`run` [uses a cgroup](step-outlives-the-lease-while-run-and-guard-are-paused.md) where it may. Elsewhere there is no fix that keeps working commands working. Only a PID namespace, a cgroup or `ptrace` follows every descendant.
The first two need rights that `run` may not have, and the first and last [change what a command can
do](../run-guard.md). The service still refuses the appends of such a process, since its token has ended.

## Cost

None.

## Test

The expected failure `leads/process-group-made-as-run-is-killed-lives-on`, which hides the cgroups.
