# Cleaning out old backup files stopped the timer

## Found by

An independent test of restores.

## How it showed

A timer took a backup to a file each day, and deleted the folder's files after a week. From the eighth day on every backup was refused, and in the end none was left. No release had this fault.

## Cause

Once [backups no longer vouched for their folder](backup-that-0-6-0-left-under-a-mount-point-lets-later-ones-pass.md), its two marks were needed for good. They were never renewed, so they were its oldest files.

## Fix

Each backup ends by dating both empty files [just before itself](rotation-by-count-deletes-every-backup.md). It makes the first again if that is gone. A failure is ignored, since some shares change no file.

## Cost

Two more opens for each backup. Where the marks cannot be written, a clean-up must leave them out.

## Test

`TestACleanUpByAgeSparesAFoldersMarks` in `internal/testing/operations`.
