# An erasure waited out `--archive-after`

## Found by

An independent test of upkeep.

## How it showed

After the option was raised to seven days, an erasure of archived events would have waited that long.

## Cause

The rewrite of an archived run had to pass the same test of age as a run that was never archived.

## Fix

A run that takes an object's place is due at any age.

## Cost

A merge of archived runs with young ones moves the young events to the archive early.

## Test

`TestARewriteOfAnObjectIsUploadedAtAnyAge` in `internal/storage`.
