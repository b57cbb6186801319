# A gateway that was cut off gave no metrics

## Found by

An independent test of the doors.

## How it showed

A gateway lost its links to all servers. Every scrape got 503, so `door_in_touch` could never be read as 0.

## Cause

Each scrape's key is checked with a server, so that a revoked key gets nothing. With no server, the check failed.

## Fix

A door that reaches no server gives `door_in_touch` alone, and only to a key that was good at its last check. A key that is
unknown, or known to be revoked, is refused. One that was revoked during the cut learns only what `/readyz` tells anyone.
We did not serve all the metrics to a remembered key, since they name pools and workers.

A first version waited a second for the check to fail, which is longer than a scrape may be given.

## Cost

None. A node that has reached no server since it started still gives 503.

## Test

`TestAScrapeOfACutOffGatewayShowsThatAndNothingElse`.
