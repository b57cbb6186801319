# The guard of a retention rule crashed the servers

## Found by

An independent test of the changes to retention, before they were released.

## How it showed

In a cluster with a second storage set, `retention set` on streams that a group had yet to read made a server panic. The question then went to the next server, which panicked too. With one set it took an archive that was down. No release had this.

## Cause

A remote node asks for the limits of 4,096 ids at a time, and so of ids that no stream has. The dry sweep used each as an index into its list of streams. Every test of the guard had used the server's own node.

## Fix

An id past the list has no limit, and a trim for one is ignored.

## Cost

None.

## Test

`TestARulesGuardAsksTheNodesOfASecondSet` in `internal/testing/nodesim`.
