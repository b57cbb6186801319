# A config file took a path with a stray space, and a cache with no unit

## Found by

An independent test that followed other systems' bug reports.

## How it showed

A `dir` with a space at its end started a server on a new, empty folder. `index_cache = 50` was taken as 50 bytes.

## Cause

Variables were trimmed, but a file's values were taken as they stood. A size with no unit is bytes.

## Fix

A path in a config file that begins or ends with white space is refused. It is not trimmed, since a node may have been running in that folder. An index cache with no unit is refused from 2 to 999,999.

## Cost

Such a node does not start until its file is corrected.

## Test

`TestBadConfig` in `internal/cli`.
