# A narrower rule ended a wait for a group without `force`

## Found by

An independent test of the changes to retention, as a lead. A test of the state machine confirmed it.

## How it showed

A rule for `scans/` waited for a group. An age limit for `scans/eu/` that named no group was accepted with no `force`, and so could later delete what the group had not read.

## Cause

Only `force` may end a wait, since an older sender does not know of it. But the check looked only at the rule that was replaced, and not at one that was overridden.

## Fix

A new rule is held against the wider one that its streams had, for the groups that read any of them.

A second independent test passed that in two steps: a narrower size limit first, and then an age limit added to it. So the check now looks outward to the nearest rule that has an age limit.

## Cost

From version 8, such a call of the API must name the group or set `force`. The command line sends that, after it has said who may be passed.

## Test

`TestANarrowerRuleEndsAWaitOnlyByForce` in `internal/authority/state`.

## A third way

Another independent test widened a rule from `scans` to `scans*`. The new rule replaced the old one, and also took streams from the wider rule, whose wait was never checked. `overriddenBy` now names both rules. The same test has that case, and failed without the change.
A further test found that an ambiguous rule of 0.2.0 also shares streams with the wider one. `TestAnAmbiguousRuleThatIsSetAgainEndsAWaitOnlyByForce` failed without that case.
