# A bar and a restart of the doors ended a lease that datagrams were keeping

## Found by

Seed 72 of the simulation, in one of two runs of the usual 120 seeds. It was never released.

## How it showed

A storage node was replaced, which barred its certificate. A worker lost its TCP before it had a new pass, and all doors restarted. No door answered its renewals again.

## Cause

Doors take the passes from before a bar for two more minutes. But servers dropped their secrets at once, so only a door's memory had them.

## Fix

Servers keep and tell them for two minutes too. A door takes them for as long after it has first seen the new generation, even from a server that it reaches after the leader.

## Cost

Restarts in those minutes prolong the passes that a barred node can make, since no process knows how long its predecessor had waited.

## Test

`TestDatagramsKeepALeaseThroughABarAndARestartOfAllDoors` in `internal/testing/nodesim`. `TestANewPassSecretFollowsABar` had demanded the fault. It now makes the same demands once that time has passed.
