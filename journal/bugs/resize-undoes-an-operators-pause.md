# `group resize` undid an operator's pause

## Found by

An independent test of the clients and the operator's tools.

## How it showed

`group pause` succeeded while a resize waited for a slow consumer. When the resize ended, the group was active.

## Cause

The command ended with a plain resume, which ends any pause.

## Fix

Its resume now has `for_resize`, and ends only a pause that was made for a resize. Leaving the resume out was rejected, since a group would then stay paused for 15 s after an interrupt.

## Cost

None. A cluster of version 5 cannot tell the two pauses apart, so the fix needs `upgrade finish`.

## Test

`TestAResizeKeepsAPauseThatCameWhileItWaited` in `cmd/driftproof`.
