# `set accept-loss` gave up an object whose old version the bucket still had

## Found by

An independent test of stored history.

## How it showed

An object was deleted by mistake in a versioned SeaweedFS bucket. The command said nothing of its old version, and with `--accept-risk` 480 events were trimmed for good.

## Cause

The listing of versions [skipped a key at the end of a page](erasure-leaves-an-old-version-at-the-end-of-a-page.md), and the command took that listing for proof that there was none.

## Fix

The listing is mended. Before a missing object is given up, its versions are also looked up by its own name, which does not depend on how a store turns its pages.

## Cost

A listing of the objects, and one request for each that is missing, in `set accept-loss` only.

## Test

`TestEachOldVersionIsListedOnceWhereverAPageEnds` and `TestAVersionThatTheLongListingLacksIsFoundByItsName` in `internal/storage/archive`.
