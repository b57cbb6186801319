# A skip did not free a group at a gap while appends went on

An independent test of readers found it. It is [the same bug](old-skip-lets-a-group-pass-a-later-loss.md) the other way round, with the same
cause, fix and test.
