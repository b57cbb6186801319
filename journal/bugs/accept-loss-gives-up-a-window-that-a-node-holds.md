# `set accept-loss` gave up a window whose bundles a sound disk still had

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

A node had synced 1,000 appends, and was away while the other two sealed that window. Their disks were then lost. The
command gave up all 1,000, and the node dropped their bundles.

## Cause

Only the verdicts say which bytes of a bundle are events, and the state dropped those at the seal. A node that came back
also dropped the bundles of sealed windows whether or not it had their runs.

## Fix

The state keeps the verdicts of the first sealed windows whose runs some node lacks. Each step that seals says how far all
nodes have copied, and so releases the earlier ones. A node that lacks a sealed run keeps its oldest bundles. The survey
asks for the kept verdicts' bundles, and a lost run's stand-in is sorted from those, with gaps for only the rest. If
nothing is missing, the dry run makes the run again.

| Option | Why not |
| --- | --- |
| Have the node save the verdicts that it is sent | It is a write for each append. It misses the last ones, and after a vouch they may be of another history |
| Hand the sealed windows over with the ledger | The indexer and the planner would have to hold sealed windows that lack bundles, which is the usual case under load |
| Take the seal back | Erasures, backups and the nodes' checks of history all rely on a seal being final |

The bounds were 16 windows, or the weight of four full ones, and 1.5 GiB of bundles on the node.
[A later fix](outage-that-is-over-keeps-the-next-window-from-being-saved.md) has replaced them, and the rule of release.

## Cost

The state of version 4 and its snapshots have the verdicts of one more window for each storage set, and of up to 16 while a
node is away. A node that is copying runs keeps up to 1.5 GiB of bundles, unless it is short of space and a peer offers the runs.

## Test

`TestALostRunIsMadeAgainFromTheBundlesOfANodeThatWasAway` and `TestALostRunCostsOnlyTheEventsThatANodeThatWasAwayHasMissed`
in `internal/server`, and `ledger_kept_test.go` in `internal/authority/state`.
