# `set accept-loss` took a missed poll for an earlier release

## Found by

A reading of the search that precedes a loss.

## How it showed

It was shown only in a test of the package. A node of the present release that had left one poll unanswered was said to need an upgrade. The next try would have worked.

## Cause

A missing report reads as version 0. Three places compared that version, each by itself.

## Fix

One function makes the check. If there is no report, the command says that the node did not answer in time, and to try again. It still refuses, since the node may be of an earlier release.

## Cost

None.

## Test

`TestOnlyANodeThatReportsAnEarlierReleaseIsToldToUpgrade` in `internal/authority/controller`, which fails without the fix.
