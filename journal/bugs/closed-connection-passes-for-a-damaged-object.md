# A connection that the store closed passed for a damaged object

## Found by

An independent test of outages of real S3 stores. Release 0.7.0 has the fault too.

## How it showed

A proxy accepted requests and closed the connection with no answer. The status and `verify` called sound objects damaged, and `restore --check` a sound backup. Where listings still worked, `set accept-loss` gave up 32 of 48 sound events.

## Cause

Go's HTTP client gives `io.EOF` for such a close, and the readers of runs, locators and backups take that for the end of the object. The S3 client hid an EOF in a reply's body, but not one before the headers.
The missing rule was that only the store's own answer can say that an object is short.

## Fix

Every request passes through one function, which now hides both kinds of EOF.

## Cost

None.

## Test

`TestAClosedConnectionIsNoShortObject`, which failed without the fix.
