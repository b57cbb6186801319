# A recovery gave a lost outage key's id to another key

## Found by

An independent reading of the code. It was then shown in a unit test, and not on real processes.

## How it showed

A recovery lost the creation of key 2, and the next key got the id 2. If `outage_keys` named the lost key, a server with no majority
would trust the new one, even after it was revoked.

## Cause

An id was one more than the last in the log. The servers' configuration does not go back with the log.

## Fix

From version 6, a new key's id is above the token floor of the latest recovery, which rises faster than keys are created. A fixed leap
would repeat itself if a whole recovery were lost.

`key revoke` took any unknown id below the last for that of a key which was revoked long ago. With gaps, a mistyped id would have
succeeded. It now answers "not found", unless the cluster has had so many keys that it forgets some.

## Cost

Keys that are created after a recovery have ids of up to 16 digits. They stay below 2^53, and so are exact in JavaScript, since no floor is above 2^53 − 2^40. A restore still uses ids again, but it writes new config files.

## Test

`TestARecoveryDoesNotGiveALostKeysIDToAnotherKey`, and `TestAKeysIDIsExactInJSONAfterAnyRecovery` for the highest floor.
