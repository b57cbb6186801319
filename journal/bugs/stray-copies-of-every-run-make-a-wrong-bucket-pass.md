# A wrong bucket with a stray copy of every run became the archive

## Found by

It was a known limit of [the fix for stray markers](stray-marker-and-run-make-a-wrong-bucket-pass.md).

## How it showed

A young cluster's runs had each gone to a wrong bucket first, and then to the right one. After a restart, the wrong bucket stood in again. It was given a marker and new runs, which the nodes then dropped. An erasure could end there too, and leave the right bucket as it was.

## Cause

A bucket of an earlier release has no marker, so one that lists every committed run was accepted. Only a process's memory said that the set had a marker already, and any marker would do.

## Fix

A node keeps the number of the first marker that it sees in the file `archive-marker`. It then accepts only a bucket with that marker, or with an operator's, which takes its place. It also checks this whenever a peer asks it to find an object, and each upload, drop and erasure needs such a majority. So a leader with a new disk is refused too. A majority sees a new marker before the first run is committed, and a new node looks for it when it opens its objects.

## What cannot be fixed

A bucket that answers at the configured address from the first upload on is the archive, even if the operator meant another. All that a node knows of the right bucket is that address and the keys, and both buckets are empty. So they give the same answer to every request, and a node that refused one would refuse the other. Asking the operator for a marker first would stop every cluster that follows the released manual, and that marker would go to the same address.

The events are safe in that bucket. When the intended one comes, the nodes refuse it and the status says so, and copying the objects over ends that.

## Cost

One small file in each set's folder, which earlier releases ignore, and two reads of a byte for each check. A deleted marker now stops archiving and erasures until the operator creates one, even across restarts. A node whose disk is too full for the file remembers the marker only in memory until it has room.

## Test

`TestABucketWithAStrayCopyOfEveryRunIsNotTheArchive` and `TestAnOperatorsMarkerMovesTheArchiveForGood` in `internal/storage`.
