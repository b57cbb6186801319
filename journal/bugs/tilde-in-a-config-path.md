# A path with `~` in a config file made a folder of that name

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

`record_dir = '~/rec'` or `'$HOME/rec'` silently put the record beside the config file, and so perhaps on the data's disk.

## Cause

Any path that was not absolute was taken to be relative to the file.

## Fix

A path that begins with `~` or `$` is refused. Expanding it would have moved a running node to an empty folder at its upgrade.

## Cost

Such a config file must be changed before the upgrade.

## Test

`TestBadConfig` in `internal/cli`.
