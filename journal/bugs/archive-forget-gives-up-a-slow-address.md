# `archive forget` gave up a slow address that had the only copy

## Found by

An independent test of the operator's tools.

## How it showed

Each request to the old bucket took 3.5 s, and reads of it worked. `archive forget` succeeded all the same, and the cluster then read none of its events.

## Cause

The check took 3 s of silence for proof that the address was gone, since it had to fit into one request of 10 s. It also took any failed listing for that.

## Fix

An address must now be silent for 45 s, in which the request is sent three times. One that shows its claim and fails a listing is refused.
The check runs apart from its request, and the client's next try takes the result, if that is at most 5 s old.

## Cost

Forgetting an address that hangs takes about a minute, which the command adds to its timeout.

## Test

`TestAPlaceThatIsSlowOrCannotBeListedIsNotOutOfReach` in `internal/storage`.
