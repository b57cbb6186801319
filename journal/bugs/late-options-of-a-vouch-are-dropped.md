# The options of a vouch were dropped in silence

## Found by

An independent test of the epochs, before they were released.

## How it showed

An operator vouched for a server, and then repeated the command with `--keep-keys all --above N`. It said that all was well. The recovery then
revoked the keys, and gave tokens below N. The same happened if the options came only with the third of three vouches.

## Cause

A server took options only while it was unsure, and a vouch for a sure server succeeded without doing anything.

## Fix

A server that is marked adds the options to its mark. Once the epoch has begun, options that it lacks are refused.

## Test

`TestServerThatWasAwayEntersAnEpochThatLostNothingOfItsOwn` in `internal/authority/consensus`, and `TestARecoveryRevivesNoKeyAndNoRule` in
`internal/testing/operations`.
