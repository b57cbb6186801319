# A deposed leader's spoiled patch replaced a sound object on Ceph

## Found by

An independent trial of the faults that the journal had only suspected.

## How it showed

The store misread an object while it copied that for an erasure. That leader was paused, and its request to join the parts was delayed. The next leader stored a sound patch and read it back.
The late request then replaced it, and the old object was deleted. Reads failed for good after 349 of 900 events.

## Cause

A patch relied on `If-None-Match`, which Ceph 16.2 ignores when it joins parts. The collector aborted other uploads of the name only after it had read the patch back.

## Fix

A patch no longer needs that condition. An upload looks for its object once it has begun, and stops if that is there. Whoever is to commit a patch aborts all uploads of its name once the object is there, and only then reads it back.
So another upload has either been aborted, or stops by itself, or has ended before the reading. The collector also deletes the notes of uploads first, and reads a successor again after that, for a patch that an earlier release has committed.

| Option | Against it |
| --- | --- |
| Test the condition, and rewrite whole runs where it is ignored | An erasure on such a store would move every byte through the leader |
| Abort before every reading of an object | Followers would abort the upload that repairs a damaged object, again and again |
| Abort only in the collector | A spoiled patch could still replace a committed one, and reads would fail until an operator stepped in |

## Cost

Two small requests for each patch.

## Test

`TestALateRequestDoesNotReplaceAPatchThatHasReadBack` and `TestALateUploadDoesNotReplaceAPatch` in `internal/storage`, and the rules `NO_ABORT` and `OVERWRITE` of `models/patch.pml`, whose store now ignores the condition.
