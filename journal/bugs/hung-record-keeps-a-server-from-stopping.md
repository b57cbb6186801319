# A hung record kept a server from stopping

## Found by

An independent test of the core.

## How it showed

The file system of a record was frozen. At SIGTERM the server handed over, and then stayed, with its ports open and its data folder locked.

## Cause

Stopping waited for every goroutine, including those that wrote the record. We had first blamed the kernel alone, which was only part of it.

## Fix

Those goroutines are counted apart, and get 5 s. The server then closes its log and its ports, and exits.

Under `fsfreeze` the kernel still keeps one thread until the thaw, so the parent learns of the exit only then. No program can change that. On real processes, all other threads had ended and the ports were closed.

## Cost

The record may lack the log's last write, as after a kill.

## Test

`TestAServerStopsWhileItsRecordHangs` in `internal/testing/nodesim`, which failed before.
