# Names with several addresses, and addresses with several gateways, cost leases

## Found by

Trials with dnsmasq, a firewall that drops IPv6, and an address that the kernel translates as for a Kubernetes Service.

## How it showed

One hung or dead gateway cost workers their leases, though others were well. With IPv6 dropped, the Go client sent no datagram.

## Cause

Dials rotated by position, which a rotating name server cancels, and datagrams did not rotate. Any address that the cluster listed was taken for one node's.

## Fix

[Each address gets its turn, and one address may be many doors](../names-and-connections.md).

## Test

`EveryAddressGetsItsTurnAndMayBeManyDoors` in clients/conformance.
