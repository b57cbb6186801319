# A bucket whose server prefers HTTP/2 could not be used

## Found by

An independent test of the operator's tools.

## How it showed

`archive attach` and `backup --to` failed with "malformed HTTP response" at an https endpoint that chooses HTTP/2 when a client offers it.

## Cause

The client's transport is a clone of Go's default one, with HTTP/2 turned off. But the clone's TLS settings still offered it.

## Fix

The clone gets the default TLS settings, which offer only what the transport speaks.

## Cost

None.

## Test

`TestTheClientOffersNoProtocolThatItDoesNotSpeak` in `internal/storage/archive`.
