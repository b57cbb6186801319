# With an operator's own CA, a revoked gateway went on after a renewal

## Found by

An independent test of the operator's tools.

## How it showed

A running gateway got a new certificate, which was then revoked. It still served 30 s later.

## Cause

Such a gateway is known by its serial number, and its connections kept that of their handshakes.

## Fix

A gateway whose holder changes closes its connections to the other nodes, and dials again. Whoever keeps the earlier certificate is still refused only if that is revoked too.

The same test found that two CAs can give one serial number, so that a new gateway is barred. That stays a known issue: adding the issuer would void the bars that exist, unless nodes and all four clients checked two names.

## Cost

Such a gateway's requests wait for one handshake at each renewal.

## Test

`TestAGatewayReconnectsWhenItsHolderChanges` in `internal/net/transport`.
