# Java handlers on virtual threads deadlocked on the client's lock

## Found by

An independent test of the clients.

## How it showed

On Java 21, 2,000 handlers sent from `synchronized` methods. All stopped within seconds, and the worker kept its shards.

## Cause

A virtual thread that waits inside `synchronized` keeps its carrier. Once such threads had all the carriers, the one at the head
of the lock's queue could never run.

## Fix

A virtual thread now waits for the lock inside a monitor, so every thread in that queue has a carrier. A `Condition` would put its
waiters there without one, so a small class of our own takes its place.

## Test

None in the project can show it, since CI has Java 17. The program that found it passes on Java 21.
