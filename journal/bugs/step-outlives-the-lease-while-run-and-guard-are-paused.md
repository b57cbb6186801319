# A command's step outlived the lease while `run` and its guard were paused

## Found by

An independent test of the lease holders, on real processes.

## How it showed

Both processes were stopped by name. The command then began its next step under `timeout`, and that step ran beside the next holder's command.

## Cause

The kernel kills only the process groups that the guard has seen, and a paused guard sees no new one.

## Fix

The guard and the command run in a cgroup below that of `run`. A shell in a session of its own waits for the guard's end of a pipe to close, and then kills and removes the cgroup. The guard's timer closes that pipe even during a pause. The shell has neither the program's name nor any of its process groups, so the same signal does not reach it. The kernel's kills of known groups stay as they were.

A PID namespace would need no third process. But the command's process ids would mean nothing outside, and it could no longer signal other services, which breaks scripts that work today.

Where no cgroup can be made, `run` says so on standard error, and the fault remains. Each run costs one more process and a move between cgroups.

## Test

`TestRunEndsAGroupThatItsGuardNeverSaw` in `cmd/driftproof`, which is skipped where no cgroup can be made.
