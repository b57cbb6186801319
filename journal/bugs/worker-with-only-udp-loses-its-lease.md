# A worker that had only datagrams lost its lease just after an outage

## Found by

An independent checker, once, under random faults. Most servers had been restarted 5 s before. The worker then moved to a door
that was cut off from the others, and lost its TCP.

## How it showed

Its session ended, though its datagrams could have reached a working majority. We did not reproduce the whole run. Each of the
two causes below shows by itself in a test, and either fits the record.

## Cause

- Slow answers make a client patient, so that a silent or leaderless door counts as well for up to 12 s. While it does, two
  unanswered copies stop all further ones for a lease time. Copies that were lost before the move count too. In the test, the
  client sent no datagram at all in the last 7.6 s of a session of 10 s.
- A door that had refused a datagram was passed over for up to 5 s. After the restarts, the only door that had not refused
  could be the one that was cut off, and it got every copy.

## Fix

In the last two fifths of its hold, a session holds copies back only for a door that has a leader and was heard within a third
of the lease. Doors that refused are passed over only until each of the others has had a try.

We also tried spacing those last copies as closely as with no connection. That sent ten where three are enough, to a service that may be
overloaded, and broke the bound in `TestAClientsOwnBacklogDoesNotSpaceOutItsDatagrams`.

## Test

`TestCopiesGoOnWhileAPatientClientsDoorIsOfNoUse` and `TestDoorsThatRefusedAreTriedAgainOnceTheOthersHaveFailed`.
