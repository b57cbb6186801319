# `cert renew` gave the nodes different ends

## Found by

An independent test of the operator's tools.

## How it showed

In 4 of 25 runs with 13 nodes, the ends were one second apart. After the expiry, nodes with the later end refused the
others.

## Cause

It read the clock once for each node.

## Fix

It reads the clock once.

## Cost

None.

## Test

`TestAllCertificatesEndTogether`.
