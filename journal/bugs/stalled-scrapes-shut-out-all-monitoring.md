# Four stalled scrapes shut out all monitoring of a node

## Found by

An independent test of the limits, on real processes.

## How it showed

A client asked for `/metrics` four times and read no reply. Every other scrape then got 503 for as long as that connection lived.

## Cause

A scrape kept one of four places while it wrote its reply, and the write had no time limit.

## Fix

A scrape is gathered into memory in a turn, and keys get equal turns. It is written afterward, under the time limit of all other replies. Unread scrapes share 256 MiB,
of which the last quarter is kept for connections and keys that hold little. A fifth scrape now waits, and is not refused.

## Test

`TestStalledScrapesShutOutNoOther` in `internal/door/web`.
