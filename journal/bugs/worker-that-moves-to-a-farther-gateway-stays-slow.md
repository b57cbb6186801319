# A Go worker that moved to a farther gateway stayed slow for a minute

## Found by

An independent test of [the pause for a client's own link](../own-link.md), before its release.

## How it showed

A gateway started 80 ms farther away, and some workers of a crowd were moved there. After 30 s, 13 of 21 still took 300 to 600 ms for an append in place of 100, on an idle link.

## Cause

A new connection made the client forget its shortest trip. But appends went by the old path until the new one had opened, and their answers set the near door's distance again.
`PathOpened` did not forget it if the path led to the connection's door, so the extra distance counted as a queue.

## Fix

Every new path forgets the shortest trip. The Java, Python and TypeScript clients do not have this mistake, since each connection and each path keeps its own estimate, and ends with its door.

## Cost

A path that opens while the link is full takes that queue for distance, until a quicker trip comes. Paths to other doors did so already.

## Test

`TestAFartherDoorIsNotTakenForAQueue` in `internal/client/holder`.
