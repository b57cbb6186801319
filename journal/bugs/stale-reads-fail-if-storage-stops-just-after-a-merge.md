# Stale reads failed if the storage nodes stopped just after a merge

## Found by

A trial of a suspected fault.

## How it showed

With no leader, a server that was far behind answered "the run that holds log entry 2 is missing".

## Cause

A node notes at most once a second where its sealed runs end, and under which leader. After a merge no run ended there, and after an election the note named another leader than the node's other file.

## Fix

A run that has the noted cut among its parts is trusted too, since its digest shows the same history through there. So is a note of an earlier leader of the same log. A note now names a leader only once the other file does, so the two cannot differ the other way round.

## Cost

A start may open one more run.

## Test

`TestStaleReadsOutlastARestartJustAfterAMerge` in `internal/server`.
