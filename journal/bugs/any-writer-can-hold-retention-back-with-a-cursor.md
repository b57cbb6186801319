# Any writer could hold another tenant's retention back with a cursor

## Found by

A trial of the unreleased feature on real programs. It came from the fix that [spares the latest snapshot](unfinished-snapshots-push-out-the-whole-one.md), and from the wait for workers' states.

## How it showed

A write key for `tenant/` gave a stream of its own a cursor in the form of a snapshot of the inbox `payroll`. That inbox was never trimmed by age again, and the tenant's stream escaped a strict rule.
With such a cursor in a block, the tenant's pool passed for the reader of an inbox whose own pool had yet to start, and all of its 100 events were deleted.

## Cause

The cursor's form was the only evidence, and every writer chooses its cursor.

## Fix

From version 7, apply refuses a cursor of that form if it names an inbox which the writer's key does not reach. One that was written before its inbox existed could not be checked.
So an inbox notes the index of its creation, and a snapshot counts only if its stream has been appended to since.
**That opened a loss,** which a second trial found: an empty inbox can be deleted and created again, and the clients took their snapshots from before for good ones, so they wrote no other.
Only the snapshot before the first event can be that old. To write it again at each grant missed workers that keep running. So it is now written when that event has come, after which the inbox cannot be deleted
(`TestAStateHoldsBackAnInboxThatWasCreatedAgain`). A strict rule spares no snapshot, so the rules of earlier releases also keep their meaning.

The first fix left apply alone, and counted a snapshot only if every key that could write its stream also reached the inbox. **That was a loss:** to create a narrower key over a real state's snapshots let retention delete them.
It asked who could write, where the question was who had written.

A forged cursor of a block can cause a deletion, so from version 7 a pool notes which prefix stored each block's cursor. One that was stored before then was at first trusted, which left the same loss open
to a tenant who wrote before the upgrade. To ignore such a cursor would pass a real pool that has been down since. So it now holds a deletion back, and allows none.

## What is left

A cursor from before version 7 can still delay a deletion, and the status names it. The state does not say who stored it, and a key for the whole cluster could have stored any.
So a forged one and a real one are the same bytes, and we chose to wait for both rather than delete what the real one needs.

## Test

`TestACursorThatAnotherTenantCanWriteHoldsNoRuleBack` and `TestAStrictRuleAsksBeforeItPassesAStateAndSparesNoSnapshot` in `internal/testing/operations`.
`TestACursorFromBeforeItsInboxIsNoSnapshot` and `TestOnlyACursorWhoseWriterIsKnownLetsAnInboxBeTrimmed` in `internal/authority`, which failed before.
