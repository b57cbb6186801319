# With more following reads than a connection takes, a client nearly stopped

## Found by

An independent comparison of the four clients.

## How it showed

A TypeScript client had 6,000 following reads beside a worker and a producer. After 40 s, over 1,000 readers lacked a new event, and the others had made one or two calls. Java's and Python's producers slowed to one call in 2 s.

## Cause

A read that waited for new events took none of the client's turns. The door refused the calls past 4,096 on the connection, and each was sent again within half a second, for ever.

## Fix

Such reads have 3,000 turns of their own, so the door refuses none, and publishes have room. A connection for each 4,000 would spare the wait, but each further connection needs its own checks of the certificate and of its door's health.

## Cost

Beyond 3,000 following reads in one client, each 3,000 more can delay an event by 3 s, which is the length of a poll.

## Test

`FollowersLeaveRoomForOtherCalls` in clients/conformance, which the three failed.
