# A close was silent if the producer's id was used after the open

## Found by

An independent test of the latest fixes.

## How it showed

One process opened a named producer, and a second then stored 30 events under that name. The first published the same 16 events and four others.
Those four were confirmed and not stored, and its close succeeded.

## Cause

A close reports a producer that stopped before the inbox's latest number. Each client took that number from the open, and never read it again.

## Fix

The Go client already looks the producer up after a repeat, and now uses that answer. In Java, Python and TypeScript, a producer that began at 1 looks itself up
before it confirms a call that had only repeats and reached the latest number that it knew.

A new field in the publish's answer was considered. A door of 0.5.0 would not set it, and a newer door would need the same look-up.

## Cost

Such a call takes one more round trip. If another process goes on under the same id between the call and the look-up, the close reports a conflict although all was compared.
The four events are still confirmed before the close fails, which remains a known issue.

## Test

`ACloseReportsRepeatsOfWhatCameAfterTheOpen` in clients/conformance, for all four clients.
