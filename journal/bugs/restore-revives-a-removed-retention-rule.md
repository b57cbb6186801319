# A restored cluster deleted events under a rule that had been removed

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

A rule was set by mistake, a backup was taken, and the rule was removed in time. The restored cluster trimmed all 100 events within 20 s of its start.

## Cause

The restore kept the rules without a word, and the first leader applied them at once. A backup cannot know of later changes.

## Fix

If the backup has rules, the restore lists them, and writes nothing without `--retention keep` or `--retention drop`.
Dropping them by default, as keys are revoked, would keep events that must expire, and nothing would fail to show it. Choosing single rules is unsafe, since a stream that loses its own rule falls under a wider one.

## Cost

A script that restores a backup with rules needs the new flag.

## Test

`TestARestoreRevivesNoRetentionRuleUnasked` in `internal/testing/operations`.
