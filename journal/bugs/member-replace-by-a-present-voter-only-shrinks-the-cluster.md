# `member replace` by a present voter only shrank the cluster

## Found by

A reading of the code, and then an independent test on real processes.

## How it showed

The command said that it had added a server, removed the old one, and left two.

## Cause

It took any present voter for the result of an interrupted run.

## Fix

It refuses if both servers vote and the number of voters is odd, since an interrupted run leaves an even number. A cluster that began with an even number ends an interrupted run with `member remove`, which the message names.

## Test

`TestAPresentVoterReplacesNoServer` in `cmd/driftproof`.
