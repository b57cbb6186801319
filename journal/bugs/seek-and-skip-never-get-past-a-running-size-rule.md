# A seek or a skip never got a reader past a size rule that kept trimming

## Found by

An independent test that followed the manual.

## How it showed

An inbox with a size rule took 200 scans a second. After five rounds of `pool seek` and `group skip --trimmed`, neither reader had
got an event, and 11,000 more scans had been deleted unread.

## Cause

The pool and the worker each delay the next try of a failing shard by up to 30 s, and neither command ended that. By then more had
been trimmed.

## Fix

From cluster version 6 on, both commands have a failing shard granted and recalled at once. The grant after that is delayed by
neither side, so clients of 0.5.0 gain too. The seek that an inbox's error gives also has a `+`, which passes over whatever is
trimmed before the reader starts, however late the operator is.

We did not let a group's skip cover later trims until the group has caught up. A group that is days behind would then go on losing
events that nobody had agreed to lose.

## Test

`TestASeekOrASkipEndsTheDelayOfAFailingShare` in `internal/authority/state`, and the conformance rule
`ATrimmedInboxSaysHowToGoOn`.
