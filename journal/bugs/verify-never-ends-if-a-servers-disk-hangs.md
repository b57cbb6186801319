# `verify` never ended if a server's disk hung

## Found by

An independent test of disk faults.

## How it showed

A follower's disk hung while `verify` read it. The command still ran after 75 s, though the status named the disk.

## Cause

A storage node's call falls silent when its disk hangs. A server reads its own disk directly, and went on answering that its digest was pending. It also kept all trimmed events for that digest.

## Fix

The server now gives the digest up by the same rule as a storage node, names its disk, and lets the trimmed events go.

## Cost

The first stall of over 3 s that a disk has fails a `verify` that is running. The next try waits twice as long.

## Test

`TestAVerificationEndsThoughAServersDiskHangs` in `internal/server`.
