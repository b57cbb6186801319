# With no cgroup, a process under two nested `run`s outlived both leases

## Found by

An independent test of the clients behind a load balancer.

## How it showed

An ordinary user ran `driftproof run a -- driftproof run b -- job`. Both were paused or killed as the job started a new process group, and that group went on for good.

## Cause

The inner `run` replaced the outer mark with its own. Only the inner sentinel knew that mark, but it is a process of the outer command, and was killed before it had searched.

## Fix

A nested mark keeps the first ten digits of the one that it inherits, and the outermost sentinel looks only at those. The inner sentinel looks at all nineteen, so it spares its siblings.

The outer mark could have gone in the hard limit, but a program that raises its limits would then fail.

## What is left

Of three nested `run`s, the middle one does not know the innermost's mark. That matters if those two are paused or killed while the outermost goes on. The limit has too few digits for a third level without
collisions, and a collision kills another's command. The known issue of the lost mark names this case.

## Cost

Two commands of one user that run at once with no cgroup have the same mark with a chance of one in 5 billion, or one in a billion under the same outer `run`. The end of one would then kill the other.

## Test

`TestASentinelEndsNestedCommandsAndNoOthers` in `internal/guard`.
