# `group peek` showed a good event while the share failed on another

## Found by

An independent test of the readers, on real processes.

## How it showed

With `MaxEvents: 100`, every holder failed on the same page, and peek showed its first event. Without a limit, nine
failures were not enough to reach the bad one.

## Cause

Peek shows the event after the saved position. A limit made a new holder's first page full, and without one each
holder's pages grew fourfold again.

## Fix

Pages grow from one event to `MaxEvents` too. After a handler has returned an error, the next holder's pages are a 64th
of the one that failed, until they are past it. So four failures reach the event from the largest page. A consumer whose
process dies instead gets there too, but in more tries.

## Cost

After a failure, a holder gets up to 72 small pages. The position keeps that count, so the small pages begin at version
4.

## Test

`TestAFewFailuresLeaveThePositionBeforeTheEventAtFault` in `authority/query`.
