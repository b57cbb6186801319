# `Settle` confirmed an append that was never stored, after a late halt

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

Servers on old images granted a token a second time before they halted. After the recovery, its first holder was told that its append was
stored. The number held the second holder's event.

## Cause

A grant is known only by its shard, token and epoch, and both had the same.

## Fix

If a token is of an epoch that ended in a halt, and has stored anything, its outcome is unknown. That also hides the outcome from workers
whose token was granted only once. We did not limit it to tokens after the fork, since a halt only guesses the fork.

## Test

`TestATokenThatWasGrantedTwiceSettlesNoAppendAsStored` in `internal/testing/nodesim`.
