# An interrupted prune left a bad run in force

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

A bucket stored a rewritten run with one wrong bit, and was then away for a moment, so the prune could not read it back. The next prune deleted the sound run, and no backup restored.

## Cause

Every backup prefers a rewritten run from the moment it is stored, and the next prune deleted the old one without reading the new.

## Fix

Every command reads a run that has a rival, and passes over it if it is damaged. So the backup restores at once, and the next prune keeps the sound run and rewrites it again.
A prune no longer takes a bad run back, since another prune could have stored the same name soundly and deleted the old run meanwhile. It deletes a damaged run only if that is older than its own mark, and is still damaged after the mark has been stored. A prune that stores a run looks for a later mark before it deletes anything.

## Cost

One listing for each run that a prune rewrites.

## Test

`TestAPruneThatEndsAfterABadUploadHarmsNoBackup` in `internal/testing/operations`.
