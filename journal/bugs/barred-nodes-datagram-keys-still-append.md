# A barred node's datagram keys could append for two minutes or more

## Found by

A review of the caveats in the manual.

## How it showed

By the code, whoever had the secrets of a barred server or gateway could open paths and send appends for two minutes. Each restart of a door began those again.

## Cause

The time that [keeps the leases of clients with no connection](bar-and-restart-end-a-lease-kept-by-datagrams.md) applied to appends too, which can always use a connection.

## Fix

A pass from before a bar opens no path. Its open paths are closed by the first sweep after 5 s, and so within 15 s. Renewals keep their two minutes, since a bar must cost no lease.

A client whose next renewal comes later than that appends over its connection until then.

## Test

`TestAPathFromBeforeABarIsClosed` in `internal/door`, which had demanded that the path stay open for two minutes.
