# `retention list` gave a tenant the names of other tenants' groups

## Found by

A trial of the unreleased feature on real programs.

## How it showed

A rule for the whole cluster waited for the group `secret/billing`. A read key for `acme/` listed the rules, and saw that name.

## Cause

A key sees the wider rules that cover its streams. They held no names until they could wait for groups.

## Fix

The list leaves out each group that the key does not reach.

## Test

`TestAListedRuleNamesOnlyTheGroupsThatTheKeyReaches` in `internal/authority/state`, which failed before.
