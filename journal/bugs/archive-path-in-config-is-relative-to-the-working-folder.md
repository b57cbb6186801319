# A relative archive in a config file was taken from the working folder

## Found by

An independent test of the operator's tools.

## How it showed

Archived events could not be read once the servers were started from another folder.

## Cause

The flag was not marked as a path, since it may be a URL. And `s3:/bucket` passed for a relative folder.

## Fix

The value is resolved against the config file unless it is a URL. Anything that begins with `s3:` is taken for a URL, and refused if it is not a valid one.

## Cost

A node that has a relative `archive` in its config file, and runs in another folder, needs the path corrected before the upgrade.

## Test

`TestAnArchiveFolderIsRelativeToTheConfigFile` in `internal/cli`.
