# A trim that was held up before its stamp passed a recovery

## Found by

An independent test of [the fix for pending trims](pending-skip-or-trim-passes-a-recovery.md).

## How it showed

A client began to trim an event, and was cut off. A recovery lost that event, and gave its number to another. When the client came back, the trim deleted the new event. Any trim that was begun during the outage could do the same.

## Cause

Only the stamp tied a command to its epoch, and a stamp needs a leader.

## Fix

A door's greeting now names the latest recovery that any server has told it of, which needs no leader. `Client.Admin` notes that, and the answer to a request for a stamp names the recovery before it.
If that is a later one, the client refuses a trim, a skip of an event and a seek to a cursor. The commands note it before their first lookup. Over HTTP and gRPC, a cluster that has been
recovered refuses these three without the caller's own stamp. An erasure names no number, and a revoke names a token, which is never used again.

We also considered refusing every trim past the fork that brings no mark, as for reads. That alone would stop a command that is begun after the recovery with a number from before it. But it needs a new
argument in each interface, and would stop every existing program's trims for good. A program gets the same safety by taking its `Admin`, or its stamp, before it learns the number. We [later made that change too](trim-with-a-number-from-before-a-recovery-deletes-new-events.md).

## Cost

A program that keeps one `Admin` must get a new one after a recovery, and a script must send a stamp. A client of 0.5.0 is not protected. A client that is greeted before any server has loaded its state takes the last recovery for a new one.

## Test

`TestATrimThatIsHeldUpBeforeItsStampPassesNoRecovery` in `internal/testing/nodesim`, and `TestATrimNeedsItsCallersStampAfterARecovery` in `internal/authority/state`. Both failed before.
