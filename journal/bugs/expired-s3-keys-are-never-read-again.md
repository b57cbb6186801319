# Expired S3 keys were never read again

## Found by

An independent test of archives and restores.

## How it showed

Temporary keys in the credentials file were renewed. Reads of archived events failed with `400 ExpiredToken` until each node was restarted.

## Cause

The client forgot its keys only after status 401 or 403.

## Fix

It also forgets them after the codes `ExpiredToken`, `InvalidToken` and `TokenRefreshRequired`. This was tried on a mock, and not on Amazon's store.

## Cost

None.

## Test

`TestKeysThatHaveExpiredAreReadAgain` in `internal/storage/archive`.
