# Hung reads kept all of a server's turns

## Found by

A test of [the fix for hung reads](../hung-disk.md), which failed on a machine with fewer than 4 cores.

## How it showed

A read hung on a server's disk. Another server answered it, and yet it failed at its timeout. With more cores, it took only more such reads.

## Cause

Readers take turns on half of a server's cores, and a hung read kept its turn. The server's own door needs a turn to pass a page on.

## Fix

While its disk hangs, a server makes all turns free twice a second. A read that returns later frees none, so the bound holds again afterward. Giving up the turn before every read of the disk would have slowed the reads that the page cache answers.

## Cost

While its disk hangs, a server may give readers more than half of its cores.

## Test

`TestAReadThatHangsWithAServersOnlyTurnIsAnsweredByAnother` in `internal/server`, and `TestARenewalReplacesATurnThatHangsAndAddsNoSlot` in `internal/sys/turns`.
