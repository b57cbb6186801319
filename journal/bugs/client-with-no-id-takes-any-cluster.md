# A client with one address and no expected id takes any cluster that answers there

## Found by

A review of the known issues.

## How it showed

By reading. A new client cannot tell that another cluster has taken its only address. Commands that connect more than once, such as `member replace` and `set remove`, could even change cluster between their steps.

## Cause

A client learns the cluster's id from its first connection. Each step of a command made a new client, and only `backup` passed the id on.

## Fix

A command now expects the cluster of its first connection at every later one. The three clients did so already.

**The first connection cannot be fixed.** Two programs with the same settings may mean different clusters: one the cluster that was at the address yesterday, and one the cluster that is there now. They send and get the same bytes, so a rule that refuses the first refuses the second, which is the ordinary use of `driftproof dev`. Only something that the client is given can tell them apart. An id does, and so do a CA and a key, unless the other cluster shares them. [Remembering the id on disk](../client-trust.md#which-cluster-a-new-client-means) does not help a new client either.

The trial is such a pair of runs. Its second command has the same arguments, environment and files whether its user means the first cluster or the second, and the first is no longer there to be asked.
The second cluster cannot tell either, since the command names no cluster. What is left is to refuse every client that has neither a key nor an id, which refuses the first command of every tutorial and of every program for `dev`.

## Cost

None.

## Test

`TestACommandsLaterConnectionsAreToTheClusterOfItsFirst` in `internal/cli`.
