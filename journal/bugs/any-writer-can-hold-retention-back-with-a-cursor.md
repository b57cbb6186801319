# Any writer could hold another tenant's retention back with a cursor

## Found by

A trial of the unreleased feature on real programs. It came from the fix that [spares the latest snapshot](unfinished-snapshots-push-out-the-whole-one.md), and from the wait for workers' states.

## How it showed

A write key for `tenant/` gave a stream of its own a cursor in the form of a snapshot of the inbox `payroll`. That inbox was never trimmed by age again, and the tenant's stream escaped a strict rule.
With such a cursor in a block, the tenant's pool passed for the reader of an inbox whose own pool had yet to start, and all of its 100 events were deleted.

## Cause

The cursor's form was the only evidence, and every writer chooses its cursor.

## Fix

A snapshot counts only if every key that can write its stream also reaches the inbox. To refuse such a cursor in apply would have put a check on the way of every append, and missed those written before the inbox or the upgrade.
A strict rule spares no snapshot, so the rules of earlier releases also keep their meaning.

A key with a narrower prefix over a real state's snapshots thus ends the wait for that state. A forged cursor counts once all of its tenant's keys are revoked, and the status then names it.

A pool has room for more, so from version 7 it notes which prefix stored each block's cursor. One that was stored before then is trusted.

## Test

`TestACursorThatAnotherTenantCanWriteHoldsNoRuleBack` and `TestAStrictRuleAsksBeforeItPassesAStateAndSparesNoSnapshot` in `internal/testing/operations`.
