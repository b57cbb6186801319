# An archive that took no upload could not be freed

## Found by

A test of a bucket over its quota, on real processes. It was a known issue of 038032ff.

## How it showed

45 s after all events were trimmed, the bucket was as full as before.

## Cause

An object was deleted only once its replacement had been uploaded and committed. A wholly trimmed run still leaves a few hundred bytes of token ranges, and the bucket refused those too.

## Fix

If a round can upload nothing, the node that leads deletes the objects whose replacements have no events. The trims are committed, and any node can write the replacement from its own index.

Committing the replacement without an object would have needed a second way for the nodes to get an index. A run that keeps some events still needs its upload, and so does the end of an erasure.

## Cost

Until the replacement is stored, a node that restarts or checks the archive reports the object as missing.

## Test

`TestAnArchiveThatTakesNoUploadIsFreedOfTrimmedRuns` in `internal/storage`.
