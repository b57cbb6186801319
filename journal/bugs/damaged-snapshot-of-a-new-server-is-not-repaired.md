# A damaged snapshot was not repaired if the peers' snapshots were a few entries older

## Found by

An independent test of the core, on real processes.

## How it showed

The server with the newest snapshot was replaced. Later a bit flipped in the new server's snapshot, and it stayed unsure, waiting for a snapshot that reached the start of its log.

## Cause

Its log began at the snapshot that it had copied, whose source was gone. The peers refused to give older ones, and on a quiet cluster would save the next only hours later.

## Fix

A server that is asked for a snapshot that it could make saves one at the next entry. That needs a leader, since no entry is applied without one.

## Cost

One more snapshot on each peer that is asked.

## Test

`TestASnapshotIsSavedForAPeerThatNeedsANewerOne` in `authority/replica`.
