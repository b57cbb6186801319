# A recall ended in a revoke for a worker at its key's limit

## Found by

An independent test of lease holders.

## How it showed

A Go worker with a backlog and a limit of 500 KB a second lost 11 to 30 of 32 leases in a planned handover.

## Cause

It asked for no extension while the door was turning its appends back, which is how a key's limit works.

## Fix

It withholds the extension only if the set has also stored nothing for a lease time.

## Test

`TestARecallIsExtendedAtAKeysLimitButNotWhileAllIsRefused` in internal/client/holder.
