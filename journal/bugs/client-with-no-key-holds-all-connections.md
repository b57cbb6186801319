# A client with no key could hold all of a door's connections for good

## Found by

An independent test of the doors.

## How it showed

It asked `/livez` on each connection every few seconds, and no client with a key got in.

## Cause

Places went to whoever came first. A connection that spoke HTTP had no deadline for showing a key.

## Fix

At a full door, a newcomer takes the place of the oldest connection that speaks HTTP and has shown no key.

A connection that has said nothing yet is not closed for a newcomer. It has only 10 s anyway, and in a storm of
reconnections the oldest is the one whose handshake is about to end. So a client that keeps opening silent connections
can still fill a door.

## Cost

At a full door, a health checker may have to connect again.

## Test

`TestConnectionsThatShowNoKeyGiveWayAtAFullDoor`.
