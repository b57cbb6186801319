# A cluster stayed down after its clocks were corrected, if a server had failed

## Found by

An independent test of the unreleased change that [follows corrected clocks](../certificate-expiry.md#following-corrected-clocks).

## How it showed

Two clocks stepped past the end of the third server's certificate, and refused it. One of the two then failed. The other two were a majority with right clocks, and stayed down until a renewal.

## Cause

Once the older server was refused, its certificate no longer bounded the floor, which then passed its end.

## Fix

The floor rises only while every voter is heard.

## Cost

While a server is away, the floor stands still. A node that then hears no majority, and whose clock is behind, accepts the certificates that have expired since that server left.

## Test

`TestAServerThatAWrongTimeHasPutOutIsAcceptedOnceTheClocksAreRight` in `internal/net/security`.
