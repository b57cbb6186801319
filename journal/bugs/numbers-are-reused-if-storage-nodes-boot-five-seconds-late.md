# Numbers were used again if the storage nodes booted a little later

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

All machines rebooted, the servers from old images. They confirmed a used number after 0.2 s, and the storage nodes that knew better came up
after 5 s.

## Cause

The first leader counted a refused connection as an answer, and never asked for more than 3 s.

## Fix

A leader that started without its witness asks until most nodes of one set have answered, for [up to a
minute](../witness-in-the-record.md#when-the-records-go-back-too). That is also how long a rebooted cluster now stays down if all its sets
are gone.

## Test

`TestAnIdleSetBootsLateAndTheRightDisksReturn` and `TestServersGoOnAfterARebootWithoutASetThatIsGone` in `internal/testing/nodesim`.
