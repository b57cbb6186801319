# A Python producer's cancelled send was stored all the same

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A program repeated each `send` that timed out, as the manual allows. An outage of 4 s turned 600 events into 604.

## Cause

`send` numbered its events before it waited.

## Fix

It waits in line, and numbers them last.

## Test

`ACancelledSendHasSentNothing` in clients/conformance, for all four clients.
