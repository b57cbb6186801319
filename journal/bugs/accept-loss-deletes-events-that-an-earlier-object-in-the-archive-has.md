# `set accept-loss` deleted events that an earlier object in the archive had

## Found by

An independent test of archives and restores.

## How it showed

The share was put back from a copy, after a trim had had an object rewritten. The command trimmed events that the copy held, and the collector then deleted that object.

## Cause

The survey read only the objects that the ledger or an index named, and a rewrite changes the name.

## Fix

A node looks for each event of a missing or damaged object in every object that overlaps it, and writes the run again from those. See [searching before a loss](../searching-before-a-loss.md).

## Cost

Once events are lost, the command needs the new release on any former node, and with an archive on every member.

## Test

`TestAnArchiveThatGoesBackToBeforeARewriteLosesNothing` in `internal/server`. The simulation puts its archive back too.
