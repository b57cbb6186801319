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

## Cost

A client takes up to five minutes to notice that such a door has room again.

## Test

`NoStandbyIsKeptAtAFullDoor` in clients/conformance.
