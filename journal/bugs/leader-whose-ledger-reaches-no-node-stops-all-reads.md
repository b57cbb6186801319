# A leader whose ledger reached no node stopped all reads of a set

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

The leader's link to a set failed briefly, and returned with a wrong MTU. Appends were confirmed, but no server could read them.
The status said that the nodes were copying events.

## Cause

A set counted against the leader only if its polls failed. They are small, and still passed on their old connections.

## Fix

A set also counts as unserved if no majority of it has taken an update of the ledger for 2.5 s. The first update on a connection
does not count, since each may stick after it. The status names each node that the ledger does not reach. On real processes reads
waited for 6.2 s.

## Cost

A new field in the leader's topology, which earlier releases ignore.

## Test

`TestALeaderWhoseLedgerReachesNoNodeGivesWay` and `TestTheStatusNamesALinkThatNoMoveOfTheLeadCanMend` in
`internal/testing/nodesim`.
