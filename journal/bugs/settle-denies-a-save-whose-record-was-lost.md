# After `set accept-loss`, `Settle` said that a token had made no save

## Found by

The [earlier fix](settle-guesses-where-a-token-ended-in-a-gap.md), which left this case. A test of the clients against real processes then showed it.

## How it showed

A save was stored, and its answer was lost. The shard was granted again, and the run in which the old token ended was lost on every node. After the loss was accepted, the client reported the save as not stored, though the next holder had resumed from its cursor. That holds for any save after a token's last event, and not only for a block's.

Where `Settle` did fail with `TRIMMED`, the Go client gave a `TrimmedError` as the cause, and the others gave the lost lease. It also gave up on leases that the call had not asked about.

## Cause

A save takes no number, so only the token's range tells of it. The server took a token with no range for one with no save.

## Fix

A node that looks back for a range also says whether it met a stand-in, and where that ends. It knows one by its cuts, even after a merge. The call fails with `TRIMMED` if the token has no range, a stand-in ends after the range before it, and the shard's last save was not before the token's last event.

A storage node sends those log indexes only from version 4. The old answer remained at version 3, until the program [stopped serving at that version](../opening-and-serving.md).

The Go client now gives the lease's own error, for the leases of that call alone.

## Cost

A token that stored nothing, of a shard that has saved since, is also reported as unknown if a loss lies after the last range before it.

## Test

`TestSettleDoesNotDenyASaveWhoseRecordWasLost` in `internal/server`, `TestAStandInIsFoundInARunThatItWasMergedInto` in `internal/storage`, and the rule `ASaveWhoseRecordWasLostHasAnUnknownOutcome` in `clients/conformance`, for all three clients.
