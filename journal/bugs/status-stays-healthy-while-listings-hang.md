# The status stayed healthy while listings hung

## Found by

An independent test of suspected bugs.

## How it showed

A bucket answered all requests but listings. An erasure waited for 100 s, and the status said healthy.

## Cause

A node reports the archive only once a call has failed, and a listing gets three tries of 200 s.

## Fix

A node reports a listing that has had no answer for 20 s, while it goes on waiting. Each page counts as an answer, so a long listing is no problem.
A shorter timeout would have needed less code, but a store that takes 30 s for one page would then never be listed.

## Cost

A folder gives its listing in one piece, so the status is degraded while that takes over 20 s.

## Test

`TestAListingIsAProblemOnlyWhileItGetsNoAnswer` in `internal/storage`.
