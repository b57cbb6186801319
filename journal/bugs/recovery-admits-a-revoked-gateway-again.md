# A recovery admitted a revoked gateway again

## Found by

An independent test of operations.

## How it showed

All data folders went back to before a `cert revoke`, in a reboot. After the vouch, that gateway stored appends.

## Cause

The bars were only in the data folders and the witnesses.

## Fix

Each server's record lists them too, and a leader bars again whatever its record lists. We first suspected that a new epoch empties the roster, but the leader keeps its own.

## Cost

One small file in the record. A bar is still lost if the records go back too.

## Test

`TestARecoveryAdmitsNoRevokedCertificateAgain` in `internal/testing/nodesim`.
