# The command `publish` of 0.7.0 failed after one restart of its door

## Found by

An independent test of the fixes to the clients. No release had it.

## How it showed

After `upgrade finish`, the door restarted between the command's last line and the end of its input. All 40 lines were stored, but the command failed, and blamed a recovery.

## Cause

The command looks its producer up when it ends. The door refused that unless the connection had carried a publish since the last look-up.

## Fix

Where a producer may be open, the door answers such a look-up, and marks the earlier events as doubted. The client can then learn the next number and go on from it, but confirms no repeat that lacks a checksum of its own.
[The design](../uncompared-repeats.md#the-go-client-of-060) has the rule, and what remains a known issue.

## Cost

An earlier client that has changed its door, and then opens a used id to replay it, fails in its own words: "the inbox may have lost events". Only on its first connection does it get the door's refusal, which names the cause.
A client of 0.5.0 knows no doubt, so on a later connection it can again confirm repeats if it starts above 1. It can store nothing under an id of its own since version 7.

## Test

`TestAnEarlierCommandWithAnIDOfItsOwnOutlastsFailovers` in internal/testing/operations now ends with restarts. `TestAnEarlierCommandThatIsRunningConfirmsNoRepeatsOfAnother` shows that the doubt stops the command of 0.6.0.
