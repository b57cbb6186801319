# After `accept-loss`, `Settle` said that nothing was stored of an append that could still be read

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

A token's event was in one run, and the token ended in the next. That run was lost on every server, and the loss was accepted. `Settle` then gave the end 0, while the event read back.

## Cause

A token's range is only in the run in which it ended, and a stand-in has no ranges. The server took "no run has a range" for "it stored nothing".

## Fix

If no run has a range, the server searches the stream's events for the token, back from the end. So the answer covers every event that can be read. If the very next token's range is known, the token ended where that one began, so the answer covers its lost events too. Otherwise the call [now fails](settle-guesses-where-a-token-ended-in-a-gap.md). The answer may leave out a block's count of saves.

## Cost

Settling an old token that stored nothing also reads a few events, unless it is one of the shard's last seven.

## Test

`TestSettleFindsTheEventsOfATokenWhoseRangeWasLost` and `TestSettleCountsTheLostEventsOfATokenWhoseRangeWasLost` in `internal/server`.
