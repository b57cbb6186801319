# A gateway that was cut off gave its status to a revoked key

## Found by

An independent test of the fixes of keys.

## How it showed

For about 5 s after a revoke, the key still got the cluster's id and the servers' addresses.

## Cause

The door remembered the key, and made up a status though no server had judged it.

## Fix

With no answer from any server, a caller who has a key is told that the door cannot check it, as happens anyway once the
door has forgotten the key.

## Cost

None.

## Test

`TestAGatewayThatReachesNoServerGivesARememberedKeyNoStatus`.
