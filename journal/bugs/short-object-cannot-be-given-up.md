# An object that was cut short could not be given up

## Found by

An independent test of the fixes of repairs.

## How it showed

`set accept-loss` was refused for good, and so backups failed for good. No release had this bug.

## Cause

An outage must not count as a loss, and the end of a short object looked like that of a broken connection.

## Fix

A folder and a bucket now give an error of their own for a short object, and that counts as damage. A scan that runs
past the end reads its bytes singly, so that the last sound blocks are kept.

## Cost

None.

## Test

`TestAnObjectThatIsCutShortCostsOnlyTheStreamsAtItsEnd`.
