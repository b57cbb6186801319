# A source that had reused numbers could be resumed in silence

## Found by

A review of the known issues.

## How it showed

In tests of `ResumeSource`, not on a real source:

- A source lost its tail and used the numbers again, and every grant got `ErrSourceChanged`. Once its retention had dropped exactly the items up to the cursor, the next grant went on with no error, and the items with the reused numbers were never stored.
- A cursor that was a count alone gained no checksums if its item had been dropped. If the source was then created again, its first items were skipped.

## Cause

The only evidence of reused numbers is the item at the cursor, and a refusal left no trace.

## Fix

A refusal for a lost tail or a changed item now saves the cursor with a `!` at its end. Such a cursor is accepted only if the source shows the same item again, so a source that is put right needs no operator. A count alone gains the source's history at once if its item is gone.

**One case cannot be fixed.** Let the cursor be after item 3. In one history the source drops items 1 to 3 by age, and then gets item 4. In another it loses items 2 and 3, gets new items 2 to 4, and drops 1 to 3, all while no worker looks. Both end with the same id, first number, end and item 4, so no check can give different answers. Refusing both would stop every partition that was idle for longer than its retention. It takes a source that drops items which no worker has had the chance to read, so a retention longer than the longest outage rules it out.

Python and TypeScript have no `ResumeSource`, and promise nothing about a source's numbers.

## Cost

One more save at the first refusal. A Go client of b4c77bc refuses a marked cursor if the item is still there, and overlooks the mark if it is gone.

## Test

`TestASourceThatWasSeenToLoseItemsStaysRefused` and `TestACountAloneGainsTheHistoryThoughItsItemIsGone` in `internal/testing/client`.
