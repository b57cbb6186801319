# One fault stopped the producers of a Go program of 0.7.0 that had many

## Found by

An independent test of the fixes to the clients. No release had it.

## How it showed

After `upgrade finish`, one killed node stopped up to 1,594 of a program's 4,000 producers, with the refusal that is meant for opening a used id.

## Cause

The door kept the marks of a connection's last few hundred publishes, whichever producers had made them. Between one producer's publish and its look-up, the others pushed its marks out.

## Fix

The door keeps one number for each producer and inbox: how far it has sent. If the inbox has come no further, the client compares all its repeats by itself, even in 0.6.0, so the door needs no checksums.
[The design](../uncompared-repeats.md#the-go-client-of-060) has the rule.

## Cost

A connection of an earlier client keeps a map entry of 32 bytes for each of up to 131,072 producers. A publish writes one entry, where it wrote three.

## Test

`TestAnEarlierClientsProducersDoNotPushEachOtherOut` in internal/door.
