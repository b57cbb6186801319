# A log entry that does not parse is passed over in silence

## Found by

A reading of the journal and the code.

## How it showed

It did not show. No client can cause it, since a door parses each request and builds each entry itself, and frames and
the log have checksums. It takes a fault in a door's memory.

## Cause

Apply gives no result for such an entry, and changes nothing.

## Fix

None was made. Every server passes over the entry alike, and nothing in it is confirmed, so no answer is wrong. Stopping
at it would turn one bad door into an outage that no restart ends. An entry of an unknown version or kind, or with an
unknown field, does stop a server.

## Cost

None.

## Test

None.
