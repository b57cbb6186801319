# A damaged lone server said for ever that it was replaying its log

## Found by

An independent test of suspicions that had no script.

## How it showed

One sector of a committed entry was bad. Every command, the status too, was told that the server was still replaying its log.

## Cause

A server answers nothing until it has applied what it had committed, and that refusal did not ask why it had not.

## Fix

The refusal names the damaged entries and the way out, which for a lone server is a restore. A vouch still gives up no entry that is known to be committed.

## Cost

None.

## Test

`TestALoneServerNamesTheDamageThatEndsItsReplay` in `internal/testing/nodesim`.
