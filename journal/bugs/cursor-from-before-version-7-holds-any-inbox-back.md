# A cursor from before version 7 held any inbox back

## Found by

Our own trial, which left it as a known issue of 0.7.0.

## How it showed

A writer that named another tenant's inbox in a cursor before the upgrade held that inbox's age limit back. By reading, an inbox whose name had another's checksum could also take its readers.

## Cause

Nothing had checked such a cursor's writer, and nothing records who it was.

## Fix

Version 8 drops each such cursor that some key could have stored without reaching the inbox, as [the design](../what-readers-need.md) says. It also refuses an inbox that has another's checksum.

## Cost

`upgrade finish` is refused while an age limit waits for such a cursor, since it may be real.

## Test

`TestVersion8DropsTheCursorsThatAnotherTenantMayHaveStored` and `TestNoTwoInboxesHaveOneChecksum` in `internal/authority/state`.
