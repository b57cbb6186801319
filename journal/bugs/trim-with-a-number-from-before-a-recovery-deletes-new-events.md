# A trim with a number from before a recovery deleted new events

## Found by

It was left over from [the fix for trims that are held up](trim-held-up-before-its-stamp-passes-a-recovery.md).

## How it showed

A program learnt a number, and a recovery lost that event and gave its number to another. A trim that the program began afterward deleted the new event.
So did one that a client of 0.5.0 had begun before, and stamped afterward. A restore has the same effect.

## Cause

A stamp says when a command was sent, and not which history its number is from.

## Fix

Trims now follow the rule of reads. From version 6 on, a stream that has grown since a recovery or a restore is trimmed only with a mark that the log keeps, or the mark `any`.
`trim --all` gives that itself, since it has just learnt the number. The Go client sends the mark only after a refusal, so that the same program works at version 5.

A read is refused only if it starts past the stream's end at the fork. The state does not have that number, and a search of the runs cannot be part of apply. So the rule for trims
also refuses one that stays below the fork. A program that trims regularly would soon pass it anyway.

## Cost

After a recovery or a restore, even one before the upgrade, a program that trims must give a mark, and a client of 0.5.0 cannot trim a stream that has grown. We had earlier turned this fix down for that reason.
But a refusal can be mended, and a deletion cannot. There is one new field, one flag and one Go call, and such a trim takes two tries.

## Test

`TestATrimNeedsAMarkOnceItsStreamHasGrownAfterARecovery` in `internal/authority/state`, `TestATrimThatIsHeldUpBeforeItsStampPassesNoRecovery` in `internal/testing/nodesim`, and the flaw `UNMARKED` in `models/cut.pml`.
