# Any writer could hold another tenant's retention back with a cursor

## Found by

A trial of the unreleased feature on real programs. It came from the fix that [spares the latest snapshot](unfinished-snapshots-push-out-the-whole-one.md), and from the wait for workers' states.

## How it showed

A write key for `tenant/` gave a stream of its own a cursor in the form of a snapshot of the inbox `payroll`. That inbox was never trimmed by age again, and the tenant's stream escaped a strict rule.
With such a cursor in a block, the tenant's pool passed for the reader of an inbox whose own pool had yet to start, and all of its 100 events were deleted.

## Cause

The cursor's form was the only evidence, and every writer chooses its cursor.

## Fix

From version 7, apply refuses a cursor of that form if it names an inbox which the writer's key does not reach. One that was written before the inbox or the upgrade still counts.
It can only delay a deletion, and the status names it. A strict rule spares no snapshot, so the rules of earlier releases also keep their meaning.

The first fix left apply alone, and counted a snapshot only if every key that could write its stream also reached the inbox. **That was a loss:** to create a narrower key over a real state's snapshots let retention delete them.
It asked who could write, where the question was who had written.

A forged cursor of a block can cause a deletion, so from version 7 a pool notes which prefix stored each block's cursor. One that was stored before then is trusted.

## Test

`TestACursorThatAnotherTenantCanWriteHoldsNoRuleBack` and `TestAStrictRuleAsksBeforeItPassesAStateAndSparesNoSnapshot` in `internal/testing/operations`.
