# A cluster with enrolled nodes fell apart when its certificates expired

## Found by

An independent test of the doors.

## How it showed

After all certificates had expired, each enrolled node that restarted refused every server.

## Cause

A node accepts a certificate that ends no sooner than its own, and `enroll` counted the lifetime from its own moment.

## Fix

`enroll` gives a new node the end that the others in the set-up folder have, and refuses if theirs has passed. Having
nodes accept any certificate that has expired since their own was issued would also have done it, but would let in a
retired node for longer. A cluster that has enrolled nodes already needs one `cert renew`.

## Cost

An enrolled node's certificate is shorter.

## Test

`TestAllCertificatesEndTogether`.
