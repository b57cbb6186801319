# Failing snapshots left the status healthy

## Found by

An independent test of the manual's promises, on real processes.

## How it showed

A follower could not write its snapshots. Its log grew, an erasure never ended, and the status said healthy.

## Cause

The failure was only logged.

## Fix

It is the server's problem until a snapshot succeeds. A failed one is tried again after a second, and then ever more slowly up to a minute, so that the problem also ends on an idle server.

## Test

`TestAFailedSnapshotIsAProblemUntilAnotherSucceeds` in `internal/authority/replica`.
