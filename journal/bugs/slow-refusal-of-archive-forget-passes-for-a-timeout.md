# A slow refusal of `archive forget` was reported as a timeout

## Found by

An independent test of [the fix for slow addresses](archive-forget-gives-up-a-slow-address.md), on real processes. No release had it.

## How it showed

A refusal that took over 10 s came after the words "the cluster did not answer", and with a warning that the change might still take effect.

## Cause

The call had a longer timeout of its own, but its error was judged by the usual one.

## Fix

The command has one timeout, which is a minute longer than that of others.

## Cost

None.

## Test

It has no test beside the code. The case was run again on real processes, with a bucket that takes 3.5 s for each request.
