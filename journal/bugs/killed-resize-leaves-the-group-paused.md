# A resize whose terminal hung up left the group paused

## Found by

An independent test of the inboxes and groups.

## How it showed

After SIGHUP, a second `group resize` succeeded, and the consumers still got nothing.

## Cause

Only the process that had paused the group resumed it, and it caught only SIGINT and SIGTERM.

## Fix

A hangup or a closed pipe counts as an interrupt, so the group is resumed. That left SIGKILL, and the loss of the command's machine.

From version 6 on, the state knows that a pause is for a resize. It ends that pause when a resize succeeds, or 15 s of service time after the last try. An operator's pause replaces it, and is never replaced by it.

## Cost

A field in the request and in the snapshot. The command line sets it through `internal/client/private`, so the Go client has no new call. A command that stands still for 15 s must be run again.

## Test

`TestAResizeThatIsHungUpResumesItsGroup` in `cmd/driftproof`, `TestAPauseForAResizeEndsByItself` in `state`, and `TestAKilledResizeThatIsRunAgainResumesItsGroup` in `operations`.
