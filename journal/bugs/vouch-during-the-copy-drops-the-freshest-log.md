# A vouch during the copy threw away the freshest log

## Found by

An independent test of the fix for [a recovery from a stale log](two-empty-disks-and-a-lagging-server-reuse-numbers.md), on real processes.

## How it showed

Two of three servers started on old disks, and the third lacked only the last append. The operator vouched for the two, as the status
said, while they were still copying. They elected a half-copied log, with about 3,100 of the third's 6,001 events, and the third stopped.

## Cause

A vouch made a server sure at once, whatever it knew of fresher logs. The same happened with no copy under way when a server was gone for
good, since a recovery begins to copy only once all have answered.

## Fix

A vouch is now kept in memory until the server has copied the freshest log that any other has reported in this run. Under a leader, the
server catches up as usual. A damaged log is copied as far as it can be read. If the server with a fresher log falls silent, the vouch waits
and the status says so; a restart forgets that report. After two seconds the command answers that the vouch takes effect later, and why.

## Cost

A vouch takes half a second, in which the others can report, and then as long as the copy.

## Test

`TestVouchKeepsTheFreshestLog` and `TestVouchWaitsForAFresherLogThatHasFallenSilent` in `internal/authority/consensus`, and
`models/unsure.pml` with `VOUCH`.
