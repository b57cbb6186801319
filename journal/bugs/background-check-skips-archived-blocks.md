# The background check never read the blocks of an archived run

## Found by

An independent test of upkeep.

## How it showed

Six bytes changed in an object in a folder. The status stayed healthy through five passes of the check.

## Cause

The check opened only an object's footer, and trusted the store with the rest. A plain folder guards nothing.

## Fix

The node that leads a set reads its objects through, over and over. It does so beside the check of its own disk, which a large archive would otherwise hold up for weeks.

## Cost

Each set reads up to 16 MiB/s from a folder, or 1 MiB/s from a bucket, which may charge for it.

## Test

`TestTheBackgroundCheckFindsADamagedBlockInTheArchive` in `internal/storage`.
