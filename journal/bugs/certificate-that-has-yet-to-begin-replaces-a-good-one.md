# A certificate that had yet to begin replaced a good one

## Found by

An independent test of the clients and the operator's tools.

## How it showed

An operator's own CA renewed all nodes, with a start in an hour. The nodes loaded those certificates at once, and no new client could connect.

## Cause

A reload excused a start in the future, in case the node's clock was behind.

## Fix

A running node keeps a good certificate until the new one has begun, by its own clock or by those of most servers. It then loads the new one by itself.

## Cost

If a node's clock is behind the new start, and it hears no later time from most servers, it keeps the old certificate and logs why. Servers tell their time only from version 6 on. A restart loads the new one in any case, and so does a reload that drops a CA.

## Test

`TestANewCertificateWaitsUntilItHasBegun` in `internal/net/security`.
