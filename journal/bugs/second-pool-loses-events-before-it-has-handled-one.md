# An age limit deleted a second pool's events until that pool had handled one

## Found by

An independent test of leads that had never been tried.

## How it showed

One of two pools failed at its first event. The other handled all 100, and the age limit deleted them.

## Cause

Only a cursor says that a pool reads an inbox, and a worker stored none before it had handled an event. We also found that a pool counted only for the inbox that its first cursor named.

## Fix

All four clients store a cursor before they read, and accept a cursor of 0 that names another inbox. A pool counts for every inbox that its cursors name.

## Cost

A block's first grant makes one more save. A pool whose workers have never begun is still unknown.

## Test

`TestAPoolCountsBeforeItHasHandledAnEvent` and `TestAPoolCountsForEachInboxThatItsCursorsName` in `internal/testing/nodesim`, and `AReaderNamesItsInboxBeforeTheFirstEvent` in `clients/conformance`.
