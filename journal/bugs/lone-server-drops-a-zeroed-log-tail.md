# A lone server took a damaged end of its log for a torn write

## Found by

It was a known limit. An independent check of recorded requests showed it on a real process.

## How it showed

A lone server lost its witness, and the synced end of its log read as zeros. It led, without a confirmed event.

## Cause

Zeros after the last sync and zeros before it look the same, and a lone server has nobody to ask.

## Fix

While a server is the only voter, it follows each write of entries with a receipt in a second file, and syncs that before it
confirms. A log that ends before its receipt has lost writes, and a write with a receipt and holes is damaged. One sync for both
would not do: a power cut could then leave the receipt without the write, and stop a sound server.

## Cost

A cluster of one server syncs twice for each commit. On a busy virtual disk, the median write of one small entry went from 0.73 ms
to 1.05 ms. Larger clusters pay nothing. Earlier releases ignore the file `log/receipt`.

## Test

`TestLoneServerNoticesThatItsLogEndsEarly` in `internal/authority/consensus`.
