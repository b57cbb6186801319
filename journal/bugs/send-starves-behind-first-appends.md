# A Go writer was never woken while other leases kept a slow link full

## Found by

An independent test of the fixes for slow links, on real processes.

## How it showed

`Send` waited for as long as other leases of the same client went on appending, though its own lease had nothing
pending.

## Cause

While answers are slow, a lease with nothing pending is admitted beyond the bound. Such appends can keep the flow above
it for good. Waiting writers were woken only once the flow was under that bound.

## Fix

When a lease's last pending batch is answered, the writers are woken if a first append would fit.

## Cost

On a slow link, writers are woken more often, and some find no room.

## Test

`TestAWriterIsWokenOnceItsLeaseHasNothingPending` in `internal/client/holder`.
