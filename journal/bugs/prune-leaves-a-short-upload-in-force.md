# In a bucket, a short object did not count as damage

## Found by

An independent test of the fixes of backups.

## How it showed

A bucket stored a rewritten run one byte short. The prune failed, and so did every later prune and check, though the
sound run was still there. In b4c77bc the second prune deleted the sound run.

## Cause

A reply that is cut short must not pass for damage, and an object that is short gave the same error.

## Fix

A status of 416, or a total size below what was asked for, now gives the error that a short file does.

## Cost

None.

## Test

`TestAShortObjectIsToldFromAShortReply`.
