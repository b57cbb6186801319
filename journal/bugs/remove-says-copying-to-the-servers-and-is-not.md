# `set remove` said that it copied to the servers, and did not

## Found by

An independent test of the storage sets, on real processes.

## How it showed

While `set remove 1 --into 2` waited for a dead node, `set remove 1` said "Set 1 is being copied to the servers", and changed nothing.

## Cause

The log takes a removal that names no set as a repeat of any other, and the command printed the destination that it had asked for.

## Fix

The leader refuses the request while a removal into a set is under way. Refusing it after the end too broke a test that runs the command again without `--into`, so the command then succeeds, and names the real holder.

## Cost

None.

## Test

`TestARemovalIntoASetIsNotRepeatedByOneToTheServers`.
