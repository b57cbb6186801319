# A feed was told of lost events that it had already delivered

## Found by

An independent test of the four clients, as a lead.

## How it showed

After `set accept-loss`, feeds that had delivered every event of a stream ended with "trimmed before the feed reached them".

## Cause

A stand-in tells feeds of a stream's lost events by a mark. Nothing says where in a lost piece the events were, so the mark went as late as it could: into the set's last lost
bundle, or to the end of the lost run. That could be long after the stream's last append, which the state knows.

## Fix

No mark lies after the stream's last append. In a run only a gap has a log index of its own, so the mark of a trim is a gap of one number there.

## Cost

None. If the stream has later events that survive, nothing dates the lost ones. A feed that stands within the lost piece is then still told, since it may have missed some.

## Test

`TestAFeedIsNotToldOfLostEventsThatItHasHad` in `internal/server`, of whose four cases three failed.
