# Lost events that are published again pass for repeats

## Found by

An independent reading of the code.

## How it showed

An inbox's event was gone from every disk, and `set accept-loss` gave it up. Its producer published it again under the same id. That was confirmed, and nothing was stored.

## Cause

An inbox keeps each producer's next number, but not where its events went. An accepted loss leaves that number as it was.

## Fix

From version 6 on, the entry that accepts a loss names every stream that has lost events. For each inbox among them, the state notes each producer's next number, and refuses any repeat below it with a conflict.
`restore --accept-loss` does the same. The streams are named in the entry that trims them, since a second try after a crash would no longer list a trimmed one.

A Go client of 0.5.0 confirms repeats by itself, from what it is told of the producer. It is told a wrong checksum for the first event, which stops one that begins at 1.

| Other way | Why not |
| --- | --- |
| Take the producers' numbers back | Their surviving events would be stored twice |
| Refuse only the lost events | Neither the state nor a run records whose they were |
| Refuse the repeats of all inboxes at the upgrade, for the sake of earlier losses | The state of version 5 does not show whether a loss was ever accepted, so every cluster would pay |

A loss that was accepted before version 6 leaves no note. [Version 7 deals with that](events-that-were-lost-before-version-6-pass-for-repeats.md).

## Cost

The inbox's producers that lost nothing are refused too. One that reads its file from the start must resume instead, and one that is retrying just then gets a conflict. Each producer takes 8 more bytes of memory.

## Test

`TestLostEventsThatArePublishedAgainDoNotPassForRepeats` in `internal/server`, and `TestAnInboxThatHasLostEventsConfirmsNoEarlierRepeat` in `internal/authority/state`.
