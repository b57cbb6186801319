# A read that hung on a server's disk was never given up

## Found by

It was a known limit of [the work on hung disks](../hung-disk.md).

## How it showed

One server's disk stopped answering reads of runs, while its log went on. A read over HTTP that had begun there failed at its timeout, though two servers had the events. Such reads could also keep all of that server's turns.

## Cause

A server reads its own disk in the query's goroutine, and a system call cannot be called back. The door saw a server that was alive and kept up with the log, and so went on waiting for it.

## Fix

While its disk hangs, a server tells the doors that it lags. They already ask another server whatever waits at one that lags, and send it no more. Giving each read a goroutine and a buffer of its own would have slowed every read.

A read that must be answered by that very server, as in `verify`, [was mended later](verify-never-ends-if-a-servers-disk-hangs.md).

## Cost

While its disk hangs, a server announces itself to the doors twice a second.

## Test

`TestAReadThatHangsOnOneServersDiskIsAnsweredByAnother` in `internal/server`.
