# After `set accept-loss`, `Settle` left out a token's lost events

## Found by

The [earlier fix](settle-says-not-stored-of-readable-events.md), which left this case.

## How it showed

Two tokens had stored events in a lost run, and had ended there. `Settle` gave the end of the first one's readable events,
and so said that a confirmed append had never been stored.

## Cause

Nothing records any longer which token stored the numbers of the gap, and the server guessed.

## Fix

The call fails with `TRIMMED` if numbers that cannot be read lie where the token may have ended. Every client, of the
released version too, then reports the outcome as unknown. Since a failure ends their asking about all the call's leases,
it comes only once the others have been settled. A new field would have been ignored by released clients.

A block's token that only saved its cursor leaves no number behind. That [was fixed later](settle-denies-a-save-whose-record-was-lost.md).

## Cost

None.

## Test

`TestSettleDoesNotGuessWhereATokenEndedInAGap` in `internal/server`.
