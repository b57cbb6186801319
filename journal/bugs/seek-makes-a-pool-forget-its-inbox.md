# After a seek of all its blocks, a pool no longer counted as its inbox's reader

## Found by

A trial of the unreleased feature on real programs.

## How it showed

Both blocks of a stopped pool were moved back by 120,000 events. The pool then showed no backlog, and `retention set` and `pool grow` no longer refused.

## Cause

Only the cursors' checksums said which inbox a pool reads, and a seek replaces them.

## Fix

From version 7, a seek keeps the checksum of the cursor that it replaces in the pool. It counts while no cursor names an inbox.

## Test

`TestAPoolStillReadsItsInboxAfterASeek` in `internal/authority/state`, which failed without the fix.
