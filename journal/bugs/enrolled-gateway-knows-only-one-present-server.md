# An enrolled gateway knew only one present server

## Found by

An independent test of the manual, on real processes.

## How it showed

After the three founders had been replaced, a new gateway's config listed them and the newest server. While that one was down, the gateway found none.

## Cause

`enroll` copied the last server's list, which is kept short because a recovery waits for each entry.

## Fix

A gateway or a storage node gets every server that any server's config lists. Only servers keep the short list.

## Test

`TestAnEnrolledNodeKnowsEveryServer` in `internal/cli`.
