# A damaged run anywhere made an accepted loss trim streams instead of leaving gaps

## Found by

An independent test of the repairs.

## How it showed

One set lost three unsealed events of a stream. A run of another set, with no event of that stream, had a bad block on each node. `set accept-loss --accept-risk` trimmed the stream's 100 sealed events.

## Cause

A gap must not have a number that a damaged run's index still has. The survey did not learn which numbers those were, so any damaged copy ruled out every gap.

## Fix

A node now lists the spans that it cannot read in a damaged run. A gap is ruled out only if it overlaps one of them, or if no node has given that list for some damaged run.

## Cost

The survey has a new kind of answer. The earlier release would take its spans for held, so it is sent only from version 4 of the cluster, which gaps need anyway.

## Test

`TestADamagedRunRulesOutOnlyTheGapsWhoseNumbersItHas` in `internal/authority/controller`, and `TestABlockThatIsDamagedOnEveryNodeCostsOnlyItsOwnEvents` in `internal/storage`.
