# A zone that lost its link to the leader's waited for its own doors

## Found by

A trial of crowds in three zones.

## How it showed

Clients left their gateway and tried the server of the same zone, which was cut off too. Each vain try lengthens the pause before the next.

## Cause

A client prefers its own zone, even when its door there has just said that it misses the leader.

## Fix

The Go client then tries that zone last. With 700 clients on four busy cores, 13 and 47 of them waited over a second, where 120 and 130 had. The longest waits fell from 3.1 and 3.6 s to 1.9 and 2.5 s.

This stays a known issue. A client may still try the leader's zone first, which it cannot reach, and a crowd spaces its tries on purpose.

## Cost

If only one door of a zone is cut off, its clients go to another zone first, and come back afterward.

## Test

`TestTheZoneOfADoorThatMissesTheLeaderIsTriedLast` in internal/client/driver.
