# Two resets made the status say "down"

## Found by

A review of eased tests. After [the first fix](one-reset-makes-the-status-say-down.md), its test had been aimed so that no status met two resets.

## How it showed

Both tries of one status were reset during their handshakes, and it said that a working set had stopped.

## Cause

A reset counted as silence, though only a machine that has taken the connection can send one. More tries would only have needed more resets.

## Fix

A node whose connection is reset within 5 s of its last report is shown as unknown. The status is then degraded, and neither it nor the doors take the set for stopped. A refusal or a timeout still counts at once.
The 5 s are there because a node that resets every connection takes no appends either.

## Cost

A set that dies behind a proxy which resets connections is called down up to 5 s later.

## Test

`TestASetDoesNotCountAsStoppedWhenEveryTryOfAStatusIsReset`, which failed in 8 of 8 runs before the fix, and `TestASetThatResetsEveryConnectionCountsAsStopped`, in `internal/testing/nodesim`.
