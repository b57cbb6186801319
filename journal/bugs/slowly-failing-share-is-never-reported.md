# A share that failed slowly at every exactly-once consumer was never reported

## Found by

An independent test of [the fix of `peek` after a seek](peek-names-a-sound-event-after-a-seek.md), on real processes. No release had this cause.

## How it showed

Two consumers with their own positions took 31 s to fail on one event. After 18 failures the share still did not count as failing everywhere. Before that fix, it had after 14 or 15.

## Cause

A consumer saved again whenever the group's position was not the one that it had saved. Each consumer's empty page has a position of its own, so each took the other's save for a seek.
The first grant after every move thus stored something, and one that has also lasted 30 s clears the share's failures.

## Fix

All four clients save again only if the group's position is a seek's, which begins with the byte 0xff.

## Cost

The clients now depend on that one byte of a position.

## Test

`TestOnlyASeekHasAConsumerBringTheGroupUpAgain` checks the rule in Go, and `AFailingConsumerBringsTheGroupToItsOwnPositionOnce` in clients/conformance checks the seek in all four clients.
The whole case takes ten minutes, and has no test in the repository.
