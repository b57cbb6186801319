# `cert revoke` succeeded though only a leader that was cut off knew of it

## Found by

An independent test of upgrades and certificates, on real processes.

## How it showed

The leader lost its peers while it handled the command, which still succeeded. The next leader had never heard of the bar, and the revoked gateway went on appending.

## Cause

A bar is in the roster, which a majority saves with the next entry. The command logged such an entry, and ignored whether it committed.

## Fix

The command commits an entry after the bar, and is answered "unavailable" if that fails, so that the client repeats it. It costs one more commit.

## Test

`TestAConfirmedBarOutlivesItsLeader` in `internal/testing/nodesim`, which cuts the leader off later and later until the command succeeds.
