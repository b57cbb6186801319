# A vouch by the command of 0.4.0 revoked all keys without a word

## Found by

An independent test of upgrades.

## How it showed

The nodes ran 0.5.0, and the operator's command was still of 0.4.0. Its vouch revoked every worker's key and removed the retention rules, of
which its warning said nothing.

## Cause

The server took absent options for a choice to keep nothing.

## Fix

It refuses a vouch with no options. The command and the Go client always send them, even if they are empty. Those of 0.5.0 left them out
when no flag was given, so such a vouch needs the new command.

## Test

`TestAVouchWithNoOptionsOrForAnEarlierProcessIsRefused` in `internal/authority/replica`.
