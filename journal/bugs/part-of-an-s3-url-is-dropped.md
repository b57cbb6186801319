# A part of an S3 URL was dropped, and Amazon's address took its place

## Found by

Reading the code.

## How it showed

`s3://history/a?endpoint=http://store:9000;region=r` was accepted, and meant Amazon's S3. Signed requests, and then events or backups, would have gone there.

## Cause

Go's `URL.Query` silently leaves out a pair that it cannot parse. The endpoint was also lost after a `#`, after a missing `?`, inside the region, when it was empty, and when it was given twice.

## Fix

One parser refuses a URL unless every part of it has a meaning, and names the separator to use.

## Cost

An empty `endpoint=` no longer means Amazon.

## Test

`TestNoPartOfAURLIsDropped` and `FuzzURL` in `internal/storage/archive`. Neither dials.
