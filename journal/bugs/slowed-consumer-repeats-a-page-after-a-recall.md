# A consumer that slows down inside a page repeats it after a clean recall

## Found by

A reading of the journal and the code.

## How it showed

The next grant began with the same page. The handler must become about three times slower within one page.

## Cause

A page is sized to take a third of the lease, by the pace of the last one. A recall runs out after a lease.

## Fix

There is none. Until it returns, a handler that has slowed down looks like one that is stuck, and [a stuck one must lose
its share](../page-sizes.md). No event is skipped. `MaxEvents` bounds what is repeated.

## Cost

None.

## Test

The expected failure `overload/slowed-consumer-repeats-a-page-after-a-recall`.
