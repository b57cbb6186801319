# At a key's limit, three clients gave up their appends when they closed

## Found by

An independent comparison of the four clients.

## How it showed

A worker sent 12,000 events of 100 bytes under a key that may write 8 KiB a second, and closed. The Java, Python and TypeScript clients gave up after 20 s, and blamed the cluster. The key's other writers starved meanwhile.

## Cause

They joined appends into batches of 256 KiB, whatever the credit was. A door takes a batch whole, and then refused the key for 36 s, in which the close saw no progress.

## Fix

Appends gather in pieces of 4 KiB. Those are joined when they are first sent, up to the credit.

## Cost

Floods of 100 bytes and of 5 KB took as long as before in Java and TypeScript, within the noise of a busy machine. Python's CPU for an event of 5 KB went from 4.0–5.1 µs to 4.2–6.9, in eight alternate runs of each
with fixed thresholds for `malloc`. With the default ones, both versions have a slow mode of 11 to 25 µs, which the old one was in for 4 of 8 runs and the new one for all 8.

## Test

`ABacklogAtAKeysLimitLeavesInSmallBatches` in clients/conformance, which the three failed.
