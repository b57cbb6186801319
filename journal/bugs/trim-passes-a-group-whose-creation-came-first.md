# An unforced trim passes a group whose creation came first

## Found by

An independent test of the unreleased guard of trims.

## How it showed

In 15 to 19 of 40 rounds, a trim that raced the creation of a group deleted its unread events.

## Cause

Only a seek outdates the guard's verdict.

## Fix

**It is open, and no fix has been tried.** The creation of a group could outdate it in the same way.

## Cost

None yet.

## Test

The expected failure `trim-passes-a-group-whose-creation-came-first` in `knownbugs`.
