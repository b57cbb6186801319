# `init` and `enroll` gave two nodes one address

## Found by

An independent test of upgrades, which left it as a lead.

## How it showed

`init --server a,b,c --gateway a` and `enroll --storage x,x,y` succeeded. The second node at that address could then never start.

## Cause

Only `init` and `restore` compared addresses, and only those of servers and storage nodes.

## Fix

One function checks all the nodes that a command makes. Gateways may share an address, which can be a load balancer's. `enroll` does not compare with earlier nodes, since a replacement may take the address of a dead one.

## Cost

None.

## Test

`TestErrorsNameTheCause` in `cmd/driftproof`.
