# A removed server put erased events back into the archive

## Found by

An independent test of upkeep.

## How it showed

A leader was paused during an upload, and was removed so that an erasure could end. It woke and finished the upload, and the object stayed.

## Cause

An erasure rules out late uploads by waiting for each member, and a removed node is none. Nothing fenced an upload, and the collector listed the archive only when the ledger changed.

## Fix

An upload gets a run's bytes only while a majority of the set has said, within half a second on the boot clock, that it knows of no erasure which forbids that run. This covers every try and every part, and a run that is put back.

[A later fix](late-or-stray-upload-keeps-erased-events.md) also stops a request whose last bytes have been read. This one could not, since the store knows nothing of the cluster's members. So after any erasure the collector also lists the archive every minute. It deletes a late object that a committed run supersedes, and then its old versions. A late object that nothing supersedes stays until the next erasure, because it cannot be told from a later leader's upload.

## Cost

Two small calls a second to each peer during an upload, and one listing a minute for each set. Peers' lists of runs have one more field, which an earlier release ignores and leaves at 0.

## Test

`TestANodeThatMissedAnErasureUploadsNoOldRun` and `TestAnObjectThatArrivesAfterAnErasureIsDeleted` in `internal/storage`.
