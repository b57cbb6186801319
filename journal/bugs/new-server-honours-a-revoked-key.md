# A server that was still catching up honoured a revoked key

## Found by

An independent test of the fixes for keys.

## How it showed

A server was added after a key's revoke, and was cut off and restarted when it had the key but not its revoke. It gave
that key the status, metrics and profiles.

## Cause

With no leader, a server accepts the keys that it knows. A revoke waits only for those that are members at the time.

## Fix

With no leader, a server now judges keys by itself only once its state has reached a membership that lists it. Every
revoke that did not wait for it is before that entry.

The first test used a removed server, and failed with the fix too: a server that has not saved its own removal goes
on honouring keys that are revoked later. [That case](removed-server-honours-a-revoked-key.md) has its own file, with that of a member that is being refilled.

## Cost

A new server that is cut off before it has joined answers nobody, as one with an empty folder does.

## Test

`TestAServerThatIsStillJoiningHonoursNoKeyByItself`.
