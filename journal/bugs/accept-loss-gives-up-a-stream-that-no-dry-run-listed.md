# `set accept-loss` gave up a stream that no dry run had listed

## Found by

It was a known issue. An independent test of the promises showed it on real processes.

## How it showed

After an election, `--accept-risk` trimmed streams that the operator had never been shown.

## Cause

A leader that had listed nothing checked nothing.

## Fix

No listing counts as an empty one, and a listing lasts only for its leader's term. The lost events themselves are compared too, since a gap could grow downward with no change in the listed numbers.

## Cost

`--accept-risk` and `Admin.AcceptLoss` need a dry run before them. Tests that had none were given one.

## Test

`TestANewLeaderGivesUpNothingThatItHasNotListed` in `internal/server`.
