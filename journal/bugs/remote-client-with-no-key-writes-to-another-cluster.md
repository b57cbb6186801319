# A client with no key wrote to whichever cluster had its address

## Found by

It was a known issue.

## How it showed

Another cluster took over a client's only address, and got its appends with no error.

## Cause

The client had nothing that named a cluster.

## Fix

Beyond loopback, all four clients and the command demand a key, TLS or the cluster's id. They judge the address as it is written, before any lookup, so all agree.
Loopback is left open for `driftproof dev`, and is an assumption. The lab's runs across hosts were our only such clients.

## Test

`AClientBeyondLoopbackSaysWhichClusterItMeans` in `clients/conformance`, which failed for each client.
