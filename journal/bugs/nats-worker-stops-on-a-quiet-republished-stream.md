# The NATS worker said that a republished stream had lost items

## Found by

An independent test of the export.

## How it showed

After each 5 s of quiet the handler failed with that false report. If the last message aged out meanwhile, the partition stopped until a seek.

## Cause

The worker read its last message again with a direct get, and the library took the time from the first header `Nats-Time-Stamp`. A republished message has one already, with the other stream's time.

## Fix

The worker asks the stream's leader, whose answer has the time outside the headers.

## Cost

None. That request is made once in a grant, and every 5 s on a quiet stream.

## Test

`TestAQuietStreamThatAnotherRepublishesIntoHasLostNothing` in `examples/nats`.
