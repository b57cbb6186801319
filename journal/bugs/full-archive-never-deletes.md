# Trims freed nothing in a full archive

## Found by

An independent test of trims, erasure and the archive, on real processes.

## How it showed

Once the next run did not fit the share, wholly trimmed objects stayed there for good, and an erasure never ended.

## Cause

The collector ran only in a round with no failed upload. And a round tried only the oldest run that was due, so a large
replacement held back the tiny ones after it.

## Fix

The collector runs in every round. After a failed upload, the round tries the three smallest replacements. An object
still goes only once its successor is committed and listed, so an archive must have room for a probe and for one
replacement.

## Cost

While uploads fail, a round makes up to three more attempts.

## Test

`TestTrimsFreeAFullArchive` in `internal/storage`.
