# A barred node could pose as a door to datagrams

## Found by

A [review of the protocol](../reviewing-datagrams.md). The attack itself was not built.

## Cause

Every door knows the servers' secrets for passes, and a server drew a new one only when it started. The manual's cure for a stolen gateway is to bar it and
replace the CA, and neither restarts a server. The thief could still work out every new pass. From a place between a client and its door, they could then answer an opening, read the events, and confirm them.

## Fix

Each server draws a new secret a second after the bars change, by when the barred node's links have closed. A client gets a pass from it with its next renewal, and opens later paths with that.
It takes a permit only over its connection, since a reply to its previous pass could otherwise bring one of the thief's choice.

Doors still take passes from earlier secrets, so that a worker with only UDP keeps its lease. The thief can therefore still send appends, which are fenced unless they have a living session's secret.
Refusing openings under all but the latest secrets would end that. It was not built, since a client could then not change doors between an election and its next renewal.

## Test

`TestANewPassSecretFollowsABar` in `replica`, and `TestNoPermitIsTakenFromADatagram` in `datagram`.
