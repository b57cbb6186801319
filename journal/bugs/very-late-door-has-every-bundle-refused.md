# A door that was over 24 windows late had every bundle refused

## Found by

A reading of the code. It was a known limit.

## How it showed

A busy set accepts bundles that are [at most 24 windows late](../slow-door.md). A door beyond that had each try turned back, and its
clients stayed unless its round trips to the leader also stood out.

## Cause

Nothing counted refusals as a lack of progress.

## Fix

Such a door counts as [blocked](door-cut-from-a-set-hangs-appends-while-healthy.md), so its clients leave it after 3 s. The limit
stays, since it bounds the bundle log on every node.

## Cost

A client that may use only that one door is still refused.

## Test

`TestADoorWhoseBundlesAlwaysComeTooLateCountsAsBlocked`.
