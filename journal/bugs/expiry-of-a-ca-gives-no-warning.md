# A CA that expired before the node's certificate gave no warning

## Found by

A reading of the code, and an independent test of the operator's tools.

## How it showed

With a CA or an intermediate of the operator's own that ends first, the log and the metric named the later end, though clients would refuse the node at the earlier. From then on, restarted nodes refused each other. A reload also took a certificate that had expired, or was not for servers, in place of a good one.

## Cause

`Node.Expires` and the check of peers looked only at the leaf.

## Fix

Both go by the end of the longest-lived path to a trusted root. A reload is refused if clients would accept the old certificate and not the new, unless it drops a CA.

## Cost

None.

## Test

`TestANodeExpiresWithItsCA` and `TestAnExpiredCertificateDoesNotReplaceAGoodOne` in `internal/net/security`.
