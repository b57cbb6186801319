# A server whose clock was far ahead refused peers whose certificates were a little older

## Found by

A trial of a suspicion that the journal had recorded.

## How it showed

One server's certificate ended two seconds after the others'. It started with a clock that was three years ahead, and refused both peers. When one more server stopped, nothing was appended.

## Cause

A clock past the end of the node's own certificate was moved back only to that end, which was past the peers'.

## Fix

Such a clock now counts for nothing, and the node goes by the time that most servers have agreed on, or else by the start of its own certificate. Its own clock refuses nothing that most servers' clocks have yet to pass.

The first fix did this only for a node that had saved an agreed time. The trial still failed, since its server had stopped within a second of the first election. Gateways, which save none, would have kept the fault too.

## Cost

A node whose own certificate has really expired while it was away cannot tell that from a wrong clock. Until it hears a majority, it accepts certificates that have expired since its saved time, where it used to accept only those that ended with or after its own.
The assumption on expired certificates says so.

## Test

`TestWrongWallClock`, whose case for this had demanded the refusal, and `TestOneClockThatIsAheadRefusesNoPeer` in `internal/net/security`.
