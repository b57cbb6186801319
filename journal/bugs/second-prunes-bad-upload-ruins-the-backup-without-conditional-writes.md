# Without conditional writes, a second prune's bad upload ruined the backup

## Found by

An independent test of the suspected bugs.

## How it showed

Two prunes rewrote one run. The slower one's upload landed last with a wrong bit, after the faster had deleted the old run, and the slower was killed. The only backup could not be restored.

## Cause

Both uploads have one name, and only `If-None-Match` kept the second from replacing the first. Some stores ignore it.

## Fix

A prune's upload to a bucket now goes in parts, so that it shows as a note before it sends anything. It then looks whether the run is there already. A prune that relies on a run first stops every noted upload of it, and then reads it. So a slower upload either sees the run, or is stopped, or has landed before that read.

A random part in the name was rejected. Release 0.5.0 would take such a run for an unfinished upload, and its prune would delete it.

## Cost

In a bucket, six more requests and one more read for each run that a prune rewrites. The keys must be able to use multipart uploads, as the manual already asked.

## Test

`TestASlowerPrunesBadUploadReplacesNoSoundRunWithoutConditionalWrites` in `internal/testing/operations`.
