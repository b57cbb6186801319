# A Python client that trusted an intermediate CA stopped after any revocation

## Found by

An independent test of the clients behind a load balancer.

## How it showed

The client's CA file had an issuing CA and not its root. Once any node had been revoked, the client made no new connection. Release 0.5.0 went on.

## Cause

Since [it refuses revoked nodes](client-trusts-a-revoked-certificate.md), the client makes a handshake of its own before gRPC's. Python's `ssl` wants a chain that ends at a root, and gRPC does not.

## Fix

Every handshake trusts each CA in the file, whether that is a root or not. Go and Java did so already. The TypeScript client had never connected with such a file,
and now does from Node.js 20.18 and 22.9 on. Earlier versions ignore the option, and still need the root.

## Cost

None.

## Test

`ACAThatIsNoRootIsTrusted` in `clients/conformance`, which failed for Python and TypeScript.
