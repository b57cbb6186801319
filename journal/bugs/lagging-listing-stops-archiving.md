# A bucket whose listings lag took no upload

## Found by

An independent test of the archive's fixes, on real processes. No release had the bug.

## How it showed

A store listed each new object a second late. Every upload was begun and aborted, so nothing was archived and no erasure ended.

## Cause

An upload [needs a listing with its note](late-or-stray-upload-keeps-erased-events.md), and a marker one with its first half. The node listed once, and the next round drew another random name.

## Fix

It lists again for up to two minutes, for as long as a read does not say that the object is missing.

## Cost

With such a store, each upload waits for the lag. One that lags by over two minutes still takes none.

## Test

`TestABucketThatListsNewObjectsLateTakesRunsAndOneMarker` in `internal/storage`.
