# A recovery stopped the reader of one subject, which had lost nothing

## Found by

An independent test of the clients.

## How it showed

A recovery lost one event of another subject. The reader was told to discard events that it had never received.

## Cause

A page's `next` and mark also cover the events that it has passed over, and the service takes those for received.

## Fix

All four clients remember the last event that they got. If the first lost number is above it, they read on from that number. They keep the old mark, so a second recovery is still noticed.

## Cost

None. A program that calls the HTTP or gRPC API itself must still compare the error's number with its last event.

## Test

`ARecoveryEndsLeasesAndTellsReaders` in clients/conformance, for all four clients.
