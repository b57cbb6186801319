# A resize whose terminal hung up left the group paused

## Found by

An independent test of the inboxes and groups.

## How it showed

After SIGHUP, a second `group resize` succeeded, and the consumers still got nothing.

## Cause

Only the process that had paused the group resumed it, and it caught only SIGINT and SIGTERM.

## Fix

A hangup or a closed pipe counts as an interrupt, so the group is resumed. After SIGKILL, a second run cannot tell the pause from an operator's. So it leaves the group paused, says so, and names `group resume`.

## Test

`TestAResizeThatIsHungUpResumesItsGroup` in `cmd/driftproof`.
