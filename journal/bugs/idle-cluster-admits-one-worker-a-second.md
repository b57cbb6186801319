# An idle cluster admitted one worker a second for two minutes

## Found by

An independent test of crowds.

## How it showed

A fleet filled the nodes, and was restarted with longer leases, as the doors advised. Its 400 workers needed over 150 s. A slow link or a healed cut had also closed the doors of small fleets.

## Cause

For 100 s after it had reopened, a door took one worker for each 20 renewals that it saw. So the emptier the cluster was, the fewer it admitted. And one second's burst of renewals counted as a fleet.

## Fix

A door notes how many renewals it carried when it closed. Once it has no queue and they have fallen below half of that, it is open, and admits one more worker a second for each renewal that it has to spare.
Any wary door admits at least 75 a second. A door closes by itself only if its average over 10 s is at least 750 renewals a second, where 100 in one second were enough.

## Cost

A door that had no workers of its own cannot tell that the others' have gone, so it still stays closed for 20 s. A worker that was told to wait sleeps for up to 30 s.
A leader that is filled through dozens of doors, each with under 2,500 workers, no longer closes them.

## Test

`TestADoorOpensOnceItsFleetHasGoneAndNotWhileItOnlyRenewsLessOften` and the three tests after it, in `internal/pace`.
