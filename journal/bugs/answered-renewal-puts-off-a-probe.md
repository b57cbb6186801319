# The answer to a renewal put off the probe for a lost append

## Found by

[A run on many machines](../where-the-time-goes-on-many-machines.md).

## How it showed

A Go client in a crowd lost a datagram right after slow answers, and probed after 5 s in place of 2.5.

## Cause

Every answer on a path began the wait for the next probe anew. But the reply to a call does not say which appends the door holds.

## Fix

Such a reply moves the wait only up to the sending of an append that is still in flight, both for the probe and for its allowance. It still shows that the door is not stuck, which now has a time of its own.
[An earlier patch](../patches/probe-past-a-renewal.diff) had left the allowance out. The other clients send no renewals on a path.

## Cost

A few probes come sooner. One core still carries 32,000 simulated workers through a gateway's death, in six of six seeds.

## Test

`TestAnAnsweredRenewalDoesNotPutOffTheProbeForALostAppend` in `holder`.
