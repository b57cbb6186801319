# A consumer on a thin link was suspended behind its own pages

## Found by

The simulation, with 80 ms between zones and sockets of 64 KiB (seed 580).

## How it showed

A consumer that was catching up on large events was suspended, and had not finished long after the last fault.

## Cause

The confirmations of its renewals waited behind its pages. The client took the slow answers for an overloaded service, and so held back
the datagrams that would have passed them. It made an exception only for its own appends, and took a detour only for those.

## Fix

While large frames are arriving, a renewal counts as behind the client's own traffic, for datagrams and detours alike.

## Test

`TestARenewalIsNotLeftBehindTheClientsOwnPages`.
