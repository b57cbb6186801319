# A late handshake for frames brought more dials to a swamped door

## Found by

`TestPython/ReconnectingIsPaced`, which failed twice on overloaded cores with 9 dials where 8 are allowed. With each dial's time and door in the test's log, it failed again in 1 run of 96, with 24 at a time on two cores.

## How it showed

The ninth dial went to the client's own door, just as that dropped the first two. Where doors dropped handshakes after 3 s in place of 1, all three clients failed in their one run: Java made 11 dials in 12 s, and Python and TypeScript 12.

## Cause

There were three.

- A client waits about a second for its handshake for frames, and the test's doors hang up after a second. If the hang-up came first, Python and TypeScript asked the door for a probe before another handshake. If the wait ended first, they dialled for gRPC at once.
- Java had no such rule for either case.
- A standby that had to dial again raced spare handshakes, as a connection for events does, and outside the backoff.

## Fix

In all three, a door whose handshake for frames has failed or is late gets no other for appends until it has answered a probe. A standby races no spares. The Go client has one kind of connection, and no such fallback.

## Test

`ReconnectingIsPaced` keeps its case and its limit, and has two more beside it: doors that hang up after 3 s, and doors that drop a hello for frames at once. Each failed without its fix.
