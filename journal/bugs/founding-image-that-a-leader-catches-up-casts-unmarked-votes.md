# A server from an image of its founding cast unmarked votes

## Found by

An independent test of the fixes for old and damaged disks.

## How it showed

A leader caught such a server up during its inquiry, and crashed. That server and one that had only been down elected the next leader, which used a number again.

## Cause

A founded folder was marked only if it became sure with no leader.

## Fix

That special case is deleted. The server is [marked when it starts](founding-images-skip-the-first-leaders-wait.md), however it becomes sure.

## Cost

None beyond that fix's.

## Test

`TestAFoundingImageThatALeaderCatchesUpMarksItsVotes` in `internal/authority/consensus`.
