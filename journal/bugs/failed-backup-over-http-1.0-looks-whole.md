# A backup that failed over HTTP/1.0 looked whole

## Found by

A review of the known issues.

## How it showed

`curl --http1.0`, or a proxy that speaks HTTP/1.0 as nginx does by default, exited with 0 after a `POST /backup` that failed halfway. Only `restore --check` told.

## Cause

The server reports such a failure by breaking the answer off. An HTTP/1.0 answer of unknown length ends by closing the connection, so both look alike.

## Fix

Such a request is refused with status 505 before any work. `driftproof backup` checks the checksum itself, and still works through such a proxy.

A reset in place of a close would fail `curl`, but not when the server is killed, and a proxy need not pass it on.

## Cost

None.

## Test

`TestOverHTTP10OnlyACallerThatChecksGetsABackup` in `internal/door/web`.
