# A server whose log was not read hung at the next election

## Found by

A trial that put each server's standard error into a pipe, as a container runtime does, and stopped one reader.

## How it showed

The leader was killed, and the other two stored nothing until the pipe was read again. `/livez` gave 200 all the while. A
server with such a pipe also ignored SIGTERM. While testing the fix we found that one whose reader had ended died of SIGPIPE
at its next line.

## Cause

The log wrote straight to standard error, and consensus logs "there is a new leader" under its lock. Every server logs that
line, so one stalled collector turned any election into an outage. `/livez` was a constant.

## Fix

All that a node writes, including the error that ends it, goes through `sys/logqueue`. That keeps 1 MiB, drops whole lines
beyond it, counts them in `log_lines_dropped_total`, and says how many once it has caught up. Nodes ignore SIGPIPE.

The queue holds formatted bytes. A queue of `slog` records would format values after their owner has changed them.

`/livez` now takes a turn at the door, consensus and apply, and fails if one has not let it pass in 10 s. It waits for no
other node and not for the log's disk, since a restart cures neither. The check runs only when asked for, so an idle node
wakes no more often than before.

Metrics needed no change: a scrape gathers all figures before it writes the first, so a stalled scraper holds no lock.

## Cost

A process that is killed loses the lines of its last few microseconds. One that stops waits up to 2 s for its reader.

## Test

`TestAServerDoesNotDependOnTheReaderOfItsLog`, `TestLivezFailsWhileAPartIsStuck` and the tests of `logqueue`.
