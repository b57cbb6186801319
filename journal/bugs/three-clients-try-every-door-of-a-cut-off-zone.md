# Three clients tried every door of a zone that was cut off

## Found by

A search of Java, Python and TypeScript for the faults that had been fixed in Go alone.

## How it showed

Seven doors of the client's zone lost their link to the leader, and one in another zone worked. An append waited 18 s in Python, 20 s in TypeScript and 45 s in Java.

## Cause

As [in Go](zone-that-loses-its-link-to-the-leaders-waits.md), they preferred their own zone, and each vain dial tripled the pause before the next.

## Fix

If the door has said that it misses the leader, the first round of dials puts its zone last. The append then took about 1 s in each.

Two other faults of Go have no counterpart, by reading. These clients move as soon as a door that they have dialled is well, so they do not
[wait for another probe](client-without-udp-loses-a-short-lease-in-a-cut-off-zone.md). And they compare a silent door with the standby after a fixed 0.2 s, so
[a slow answer](silent-gateway-is-left-late-after-a-slow-answer.md) delays that only by its own length.

## Cost

If only one door of a zone is cut off, those of its clients that have no good standby go to another zone, and come back later.

## Test

`TheZoneOfACutOffDoorIsTriedLast` in clients/conformance, for all four clients.
