# `retention remove` let a wider rule delete what readers needed

## Found by

A trial of the unreleased guard on real programs. Release 0.6.0 has no guard at all.

## How it showed

A group was behind, and its streams' rule waited for it. `retention set` refused a limit that would pass the group. `retention remove` said nothing, the rule for all streams took over, and 1,000 unread events were gone within 4 s.

## Cause

Only `retention set` asked which readers a change would pass.

## Fix

Both commands ask. For a removal, the server judges the limits of the next wider rule.

## Test

`TestRemovingARuleAsksBeforeAWiderOnePassesAReader` in `internal/testing/operations`.
