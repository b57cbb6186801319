# Python waited on a connection that its door had forgotten

## Found by

An independent test of the clients and connectors.

## How it showed

Connections were reset at the door's end alone. Of 20 feeds, 5 then waited for 13 to 60 s.

## Cause

The client sent nothing more on that connection, so nothing drew a reset. Probably an unanswered ping of gRPC held back the next.

## Fix

An answer that is 2 s late has the connection for events probed too. In one run, no feed then waited for 12 s.

## Cost

One more probe while the service is very slow.

## Test

`AForgottenConnectionIsNoticed` in clients/conformance, for all four clients. Python waits 59 s without the fix, and 4 s with it. Java and TypeScript needed no change: they wait 4 and 8 s.
