# With `DRIFTPROOF_TLS`, Python and TypeScript did not trust the system's CAs

## Found by

An independent test of the clients.

## How it showed

The cluster's CA was in the system's bundle. The command connected, and both clients failed with a certificate error.

## Cause

With no CA file they passed no roots, so gRPC and Node used the lists that they ship with.

## Fix

They read the file that `SSL_CERT_FILE` names, or else the system's bundle at its usual places, and add any CAs that `GRPC_DEFAULT_SSL_ROOTS_FILE_PATH` or `NODE_EXTRA_CA_CERTS` names. With no such bundle, as on Windows, they use their own lists as before.

## Cost

A CA that is only in the runtime's own list is no longer trusted.

## Test

The conformance rule `KeysAreSentOverTLS`.
