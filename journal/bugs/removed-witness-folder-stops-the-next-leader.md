# A server whose witness folder was removed stopped when it won an election

## Found by

An independent test of the servers, on real processes.

## How it showed

The witness folders were removed under running servers. When the leader died, its successor exited with "writing the witness".

## Cause

The table of incarnations was opened by name at each change, and every new leader changes it.

## Fix

The file stays open, as the witness does. The next start finds no witness, and is unsure as after a reboot.

## Cost

None.

## Test

`TestServersOutliveTheirWitnessFolders` in `internal/authority/consensus`.
