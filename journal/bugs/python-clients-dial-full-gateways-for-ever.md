# Idle clients kept dialling full gateways

## Found by

An independent test of suspected bugs.

## How it showed

280 idle Python clients dialled about 12 times a second. Java and TypeScript had the same rule.

## Cause

Only the Go client was told when a door has no room for standbys. The others' standbys pushed each other out.

## Fix

A door says so in its answer to a probe. The client then keeps its standby at the next door, and ranks the full one last for five minutes. The same clients now dial 0 times in 40 s.

A first attempt marked only the connections past the door's limit. That left 261 dials, since a new standby takes the place of an old one.

A later limit on one key's share of a door undid half of this, as an independent test found. The door was never full, so that key's clients kept moving to it, and were refused for 3 s.
A probe now says that the door is full for all once any key lacks room for a client. `TestOneKeyLeavesPlacesForOthersAndLosesItsOwnWhenItIsRevoked` covers that.

## Cost

A client takes up to five minutes to notice that such a door has room again.

## Test

`NoStandbyIsKeptAtAFullDoor` in clients/conformance.
