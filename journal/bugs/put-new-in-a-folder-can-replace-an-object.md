# Two backups to one folder could replace each other's object

## Found by

An independent reading of the archive's code.

## How it showed

It was not seen on real processes. A command could replace an object that another had just stored and checked, with a copy that it had yet to check.

## Cause

`PutNew` looked for the name and then renamed its file, in two steps.

## Fix

It makes a hard link, which fails if the name exists. That first fix left the two steps on a file system with no hard links.

So a writer now also removes its rivals' finished temporary files before it looks. Of two writers, the one whose file came later either makes the other's rename fail, or sees its result. One whose file was removed takes the rival's object, or writes its own again.

A lock file was rejected, since nobody can tell a dead holder from a paused one. `RENAME_NOREPLACE` is missing from many of the same file systems. A share that has no hard links and also hides other machines' files from its listings offers nothing to build on.

## Cost

One listing of the folder for each object of a backup.

## Test

`TestPutNewInAFolderLeavesAnObjectThatComesAtTheLastMoment`, `TestPutNewReplacesNothingInAFolderWithNoHardLinks` and `TestPutNewTriesAgainIfARivalOustsItAndDies` in `internal/storage/archive`.
