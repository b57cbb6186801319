# Followers misjudged the leader's uploads in two ways

## Found by

An independent test of the brake for a slow archive. No release has the faults.

## How it showed

Before `upgrade finish`, a bucket that refused only writes passed for a slow one, and both followers asked the doors to slow down.
After it, one follower that the bucket denied kept every node from reporting a slow archive, so the disks could fill. No event was lost.

## Cause

A follower tells a slow archive from a failing one by the word of the node that uploads. That word exists only from version 8, and a follower gave it too, for failures of its own.

## Fix

Only the node that leads says that uploads fail, and the archive's backlog counts only from version 8.

## Cost

Until `upgrade finish`, a slow archive is not reported and slows nobody, as in 0.7.0.

## Test

`TestTheArchiveSlowsNoWriterWhileNodesCannotTellOfTheirUploads` and `TestAFollowersOwnFailureIsNoFailedUpload` in `internal/storage`.

## What is left

By reading, any other failure of the leader's round also counts as a failed upload, such as a delete that the bucket refuses. The status names that failure.
