# A late copy of a command with no stamp deleted events, or undid a later command

## Found by

An independent check of clients' records.

## How it showed

An HTTP trim was refused because its stream was too short. The stream grew, a copy of the trim arrived, and it deleted 7
events. A copy of a retention rule of 2 h also replaced a later one of 1 h.

## Cause

A door stamps such a command when it arrives, so a copy counts as new. Apply refused only the copies that would shorten
a rule or override a pool's or a group's settings.

## Fix

From cluster version 4 on, a command with no stamp cannot change a rule that has been decided before. A refused trim or
revoke is remembered by its exact words, and the same words are then taken only with a stamp. Remembering only the
stream would have made one typing mistake end all its trims that have no stamp.

The same mistake had one more form. A late copy that changed nothing was still recorded as accepted, so a real command
with an earlier stamp was confirmed and not carried out. That command is now told that it was superseded, and its caller
sends it again.

## Cost

Over HTTP and gRPC, lengthening or removing a retention rule now takes a stamp. It changes what a log entry does, so it
waits for `upgrade finish`.

## Test

`TestALateCopyWithNoStampChangesNothing` and `TestALateCopyThatChangesNothingSwallowsNoCommand`.
