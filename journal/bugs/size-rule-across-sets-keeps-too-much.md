# A size rule kept one byte too many of a stream in two sets

## Found by

An independent test of trims, erasure and the archive, on real processes.

## How it showed

The events in the newer set filled a limit of 500 bytes, and the older set kept an event of one byte.

## Cause

The older set's share of the limit was 0, which means no limit, so it was rounded up to 1.

## Fix

Such a share is now sent as fewer than 1 byte.

## Cost

A flag in the request has a new value. A node of the previous release takes it for no flag, and keeps the byte until it
is upgraded.

## Test

`TestALimitOfNoBytesKeepsNoByte` in `internal/storage`.
