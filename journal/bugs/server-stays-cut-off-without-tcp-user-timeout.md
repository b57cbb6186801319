# A server stayed cut off on a system without TCP_USER_TIMEOUT

## Found by

A trial on real processes that withheld the option, as macOS does.

## How it showed

A firewall closed a follower's peer port for a minute. It was still cut off 25 s after the port had been opened.

## Cause

A connection between servers carried messages one way, so only the kernel could tell that it was dead. [The earlier
fix](server-stays-cut-off-after-its-port-opens-again.md) used an option that only Linux has.

## Fix

The sender pings its control connection twice a second, and the receiver answers with one byte on the same connection. The sender
dials again after 3 s with no answer. The option stays for clusters of version 5.

## Cost

A new kind of message, from cluster version 6.

## Test

`TestWorkGoesOnAfterAnyOneConnectionDies` in `internal/testing/nodesim`. Its sockets have no such option, and it demands that each
dead connection in use is replaced.
