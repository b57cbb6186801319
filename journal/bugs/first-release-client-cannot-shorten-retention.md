# The changelog did not say that the first Go client cannot change a retention rule

## Found by

An independent test of backups and upgrades.

## How it showed

A program built on 59b2783 shortened a rule, and was told to send a header, which it cannot do.

## Cause

That client takes no stamps, so its command cannot be told from a late copy. The changelog's step for such programs
named only pools.

## Fix

The step names retention rules too. Letting the command through would bring back [the loss of events to a late
copy](late-unstamped-command-takes-effect.md), and a door has no way to tell the two apart.

## Cost

Such a program must be rebuilt to change a rule.

## Test

None, since only the changelog changed. `TestALateCopyWithNoStampChangesNothing` shows the refusal.
