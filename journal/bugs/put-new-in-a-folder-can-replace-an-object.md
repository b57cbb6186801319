# Two backups to one folder could replace each other's object

## Found by

An independent reading of the archive's code.

## How it showed

It was not seen on real processes. A command could replace an object that another had just stored and checked, with a copy that it had yet to check.

## Cause

`PutNew` looked for the name and then renamed its file, in two steps.

## Fix

It makes a hard link, which fails if the name exists. A file system with no hard links still takes the two steps.

## Cost

None.

## Test

`TestPutNewInAFolderLeavesAnObjectThatComesAtTheLastMoment` in `internal/storage/archive`.
