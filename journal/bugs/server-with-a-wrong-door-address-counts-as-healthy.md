# A server with a wrong door address counted as healthy

## Found by

A reading of the code, and then an independent test on real processes.

## How it showed

A server was added with a mistyped port. No client could reach it, and the status said that the cluster was healthy.

## Cause

Nothing compared the address in the membership with the server's own setting.

## Fix

The server reports a difference as its problem, so the cluster is degraded and `member replace` keeps the old server. It compares the text, since it cannot know what a name means to the clients. A server whose config spells its address in another way must be given the same spelling.

## Test

`TestAServerSaysThatItWasAddedWithAWrongDoor` in `cmd/driftproof`.
