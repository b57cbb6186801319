# The log of commands lacked a new key's id

## Found by

An independent test of the operator's tools.

## How it showed

The runbook has the operator find a leaked admin key's offspring in the log, which gave only their names. Names need not be unique, and `key revoke` takes an id.

## Cause

Only the request was logged, and apply gives the id.

## Fix

The line has `new_key_id`.

## Cost

None.

## Test

`TestANewKeyIsReportedWithItsID` in `internal/authority/state`.
