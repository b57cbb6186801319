# A record that was not kept went unnoticed

## Found by

A reading of the code, by an independent test of the core.

## How it showed

The folder of a running server's record was deleted, and the status stayed healthy. So it did if the files `recovery` or `barred` could not be written. If `barred` could not be read at
the start, the server recorded no revocation until its next start, and heeded none that the file had. After an unmount, three of the four files could be written in the bare mount point.

## Cause

Each of the four files had its own code. Only two reported to the status, all but one made the folder again, and a write to an open file succeeds though the file has lost its name.

## Fix

A record is kept, or the status says that it is not.

- The folder is made only before the server starts.
- One loop, in `consensus/record_keep.go`, retries each file that is written in the background, and reports a failure or a hang. The list of bars is read again until that succeeds, and is not replaced before.
- Once a second the server lists the folder, and reports any file that has gone. It also reads the copy of the witness by its name, and opens that again if it is not what was written, as after a move to another disk.

A deleted record is not made again, since that looks the same as [an unmounted disk](record-is-never-opened-again.md). A restart begins a new one.

## What is left

A deletion shows up to a second late. A server that is started while the record's disk is not mounted cannot tell that from a new disk, and begins a record in the mount point.

## Cost

One listing and one small read each second, and no further sync.

## Test

`TestTheStatusNamesARecordThatHasLostAFile`, `TestTheStatusNamesEachFileOfTheRecordThatCannotBeWritten` and `TestBarsThatCouldNotBeReadAtTheStartAreHeededLater` in `internal/testing/nodesim`.
`TestARecordThatWasMovedIsKeptUnderItsName` and `TestAServerNeverMakesItsRecordsFolder` in `internal/authority/consensus`, and `TestTokensAndBarsAreNotRecordedUnderABareMountPoint` in
`internal/authority/replica`. All failed before.
