# A failed read at one start cut a lone server's log for good

## Found by

An independent test of power cuts and failing disks.

## How it showed

The disk failed to read the log's end for one start. The next start demanded a vouch, after which 21 of 30 confirmed events were gone.

## Cause

`Open` recorded the loss in a new write, numbered above the receipt. Every later start took that for the newest, and ignored the sound writes before it.

## Fix

Such a log does not open. See [the rule](../failed-reads.md), and what it costs.

## Test

`TestAFailedReadAtAStartCostsALoneLogNothing` in `internal/authority/wal`, which failed before. It fails each sector in turn. `TestWritesThatWereUnreadableDoNotOutrankLaterOnes` shows a related fault that was only suspected: a server with peers forgot a later vote once the old writes could be read again.
