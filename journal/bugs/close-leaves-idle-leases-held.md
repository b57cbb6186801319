# `Close` left idle leases held when one handler was slow

## Found by

An independent test of leases.

## How it showed

A handler needed 7 s to stop. In 5 to 8 of 10 processes, an unrelated named lease was still held after `Close` and the exit.

## Cause

`Shutdown` spent all its time waiting for the handlers, so the requests that close the sessions raced with the exit.

## Fix

It keeps the last tenth of its time, and a second at most, for closing the sessions. Closing the named leases first was rejected, since a handler may use them until it returns. A context that is cancelled with no deadline still disconnects at once.

## Cost

Under `Close`, handlers have 4.5 s and not 5.

## Test

`TestShutdownKeepsTimeToReleaseLeasesBehindASlowHandler` in `internal/testing/client`.
