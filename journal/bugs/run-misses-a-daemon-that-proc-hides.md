# Under `hidepid`, a daemon of `run`'s command lived on beside the next holder

## Found by

An independent test of the doors and the command line.

## How it showed

The command started `ssh-agent`, and its lease was revoked. `run` said that it had stopped the command, and the daemon
went on.

## Cause

The guard found processes only by listing `/proc`, which hides those that may not be traced.

## Fix

It also reads the kernel's list of each member's children, and of its own, which is not filtered. A hidden process's
children become the guard's once that is killed.

## Cost

A survey reads one more file for each thread of the command. It needs a kernel with `CONFIG_PROC_CHILDREN`.

## Test

`TestATreeFindsAChildThatIsNotListed`.
