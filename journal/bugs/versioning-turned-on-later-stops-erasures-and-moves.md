# Versioning that was turned on later stopped erasures and moves

## Found by

An independent test of the operator's tools.

## How it showed

In a SeaweedFS bucket that had objects before it was versioned, neither an erasure nor a move ended.

## Cause

The store goes on listing such an object after a delete marker has covered it. Both wait for a clean listing.

## Fix

A node remembers the names that it has covered with a marker. If a listing still has one, it uses the listing of versions instead.

That passed against a mock, and failed on the real store, which there calls both the marker and the object the latest. A request for the object now decides between them.

## Cost

A longer listing for as long as that lasts.

## Test

`TestAnObjectThatADeleteMarkerCoversIsNotListed` in `internal/storage/archive`.
