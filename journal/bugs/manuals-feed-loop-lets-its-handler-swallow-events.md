# The manual's feed loop let its handler swallow events

## Found by

An independent test of the manual, on real processes.

## How it showed

A handler that read its standard input, as `ssh` does, took the following events away from the loop. The loop then saved a later position. It handled 4 of 200 events, and reported nothing.

## Cause

In the sample of `docs/cli.md`, the handler inherited the loop's standard input, which is the feed.

## Fix

The sample gives the handler `/dev/null`, and the page says why. The old sample cannot be made safe from within `feed`, which cannot see which process reads its pipe. So the advisory tells those who copied it.

## Test

`TestTheManualsLoopHandlesEachEventOnce` in `cmd/driftproof` runs the sample from the page.
