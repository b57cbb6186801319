# `verify` passed without an archived object

## Found by

A review of the manual's caveats and assumptions.

## How it showed

`verify` said that all nodes agree, though the only copy of an archived run was gone.

## Cause

It compared only what is on the nodes' disks.

## Fix

Each node also opens the object of every archived run, which finds one that is missing or cut short. The blocks are still left to the background check and to `set accept-loss`, since reading them would download the whole archive once for each node.

## Cost

A few small requests for each object and node. `verify` fails while the archive is down.

## Test

`TestAVerificationFailsWhileAnArchivedObjectIsMissing` in `internal/storage`.
