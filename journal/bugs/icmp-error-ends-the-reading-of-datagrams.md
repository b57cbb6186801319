# An error from ICMP ended the reading of datagrams

## Found by

A reading of the code.

## How it showed

In a test, a client's socket gave no more datagrams after one `EMSGSIZE`.

## Cause

Only three of the errors that ICMP can bring were taken as passing.

## Fix

The others are too.

## Cost

None.

## Test

`TestASocketIsStillReadAfterAnErrorThatICMPBrings` in internal/net/datagram.
