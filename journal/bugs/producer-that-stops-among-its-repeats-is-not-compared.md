# A producer that stopped among its repeats was never told

## Found by

A review of the running checksum.

## How it showed

Under an id that had published `a b c d`, a process published `a X` and closed. Every call succeeded, and `X` was not stored.

## Cause

The inbox compares repeats only when a sender reaches the latest stored event. Only the command `publish` checked that it had.

## Fix

In all four clients, a close fails with a conflict if a producer began at 1 and stopped among its repeats.

The publish of `X` itself is still confirmed, so this stays a known issue. It cannot wait for the comparison, since a program may send its next event only once this one
is confirmed. To judge `X` alone the inbox needs a checksum for each number. In the state that has no bound, and beside the events it would change the format of runs and go with
each trim. Refusing repeats that cannot be compared would end going on after a crash. A producer that begins after 1 is not reported, since repeating one old call is its ordinary use.

That refusal was tried later, in `inbox.Skip`. It stopped correct programs: `TestALaterProcessGoesOnUnderAProducersID` and `AllRepeatedEventsAreCompared` failed, and so did seed 4 of the simulation.
Their only way on would be `Resume`, which compares nothing at all. Reading the stored events back fails too, since they may have been trimmed, and do not name their producer.

The fault was narrowed instead. Sources that get one name by mistake mostly share only a header, so the inbox keeps a checksum for each of a named producer's first 16 events. A publish that differs
in one of those is refused at once. More would not fit in a publish's head.

## Cost

The state has up to 60 more bytes of checksums for each named producer.

A program that is stopped while it replays the right events gets this error too.

## Test

`ACloseReportsRepeatsThatWereNotCompared` and `ADifferentEventAfterTheSameHeaderIsRefused` in clients/conformance, for all four clients.
