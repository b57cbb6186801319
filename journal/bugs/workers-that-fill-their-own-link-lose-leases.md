# Workers that filled their own link waited for seconds, and lost leases

## Found by

A run of 100,000 workers [on separate machines](../five-years-on-separate-machines.md). A review of the design found the cause.

## How it showed

Some machines' links dropped up to 30% of their packets. The p99 was 9 to 12 s, and one run lost 140 leases. Release 0.6.0 had 1.2 s, and lost none.

## Cause

Since 5d6b39a5 only the door slowed a crowd, and it sees only a queue that three quarters of its clients share. The Java, Python and TypeScript clients never had a rule of their own.

## Fix

[Each client keeps a pause of its own](../own-link.md), after losses and behind a queue.

## Cost

On a link with room and 1% loss, the simulation's p99 rose from 46 to 60 ms.

## Test

`TestWorkersThatFillTheirOwnLinkSlowDownAndKeepTheirLeases` in `internal/testing/stormsim`, `TestACrowdTriesMoreRenewalsOnAFullLinkButNotAtAFullDoor` in `internal/client/holder`, and each client's test of the recorded cases.
