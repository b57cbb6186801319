# A slow reader of a backlog got no position for minutes

## Found by

An independent test of the manual, on real processes.

## How it showed

With `--print-positions`, the first position came after 63,018 events. A reader that was restarted before then never got on.

## Cause

A position exists only at the end of a page, and the command set no bound on a page.

## Fix

With that flag a page has at most 250 events, and a position follows once 250 have been printed. Sizing pages by the reader's pace was the other way, but the pipe's and the reader's buffers hide that pace. Such a feed now takes a round trip for every 250 events.

## Test

`TestTheManualsLoopRepeatsLittleOfABacklog` in `cmd/driftproof`.
