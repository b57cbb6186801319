# A corrected vouch succeeded, and the key and the rule came back

## Found by

An independent test of epochs and recoveries.

## How it showed

An operator vouched with `--keep-keys all --retention keep`, and before the recovery began vouched for every server with narrower options.
Each command succeeded. A revoked key worked again, and a removed rule deleted new events.

## Cause

The options of several vouches were only ever joined, so that [a forgotten flag would cost nothing](late-options-of-a-vouch-are-dropped.md).

## Fix

A vouch is refused if another server that answers holds one with other options, or if the recovery has begun with other options. A second
vouch for the same server replaces the first one's, and a late copy of the first cannot undo that. A plain refusal would have left the
operator no way to correct the mistake. Letting the narrower options win would revoke keys for a forgotten flag.

Scripts must now give every vouch the same options. Options are still joined if two servers could not reach each other when they were
vouched for, or were vouched for at the same instant.

## Test

`TestTheLatestOptionsOfEachVouchAreThoseOfTheRecovery` in `internal/testing/nodesim`, and `TestARecoveryRevivesNoKeyAndNoRule` in
`internal/testing/operations`.
