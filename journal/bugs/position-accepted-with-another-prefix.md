# A position of `scans*` was accepted with `scans`

## Found by

An independent test of the readers, on real processes.

## How it showed

`feed scans` went on from a position of `scans*`, and delivered `scans-hr/1`.

## Cause

Positions of release 3835a9c keep their wider reach, and were known only by a sum of the prefix that `scans*` also has.

## Fix

A position of version 4 says whether its reader gave the prefix itself. Only one that does not is widened.

## Cost

One byte of the position. Earlier positions do not say, and are still widened.

## Test

`TestAPrefixWithAStarIsNotOneWithout` in `authority/replica`.
