# A monitor key's renewals counted as the load of workers

## Found by

An independent reading of how keys and limits are enforced.

## How it showed

A door passed 1.2 million renewals of one such connection to the leader in 8 s. They and its refused `OpenSession` calls counted toward the load at which new workers are kept waiting.

## Cause

Only apply checked the role for sessions, where the door checks it for appends.

## Fix

The door refuses to open, renew or close a session for a key that cannot write, in the words that apply uses.

## Cost

One comparison for each request on a connection.

## Test

`TestADoorRefusesTheSessionsOfAKeyThatCannotWrite` in `internal/door`.
