# A pipe's reader that died lost what it had taken

## Found by

A review of the command line. It was a known issue of 0.5.0.

## How it showed

The reader of `feed --position-file` took ten events from the pipe, and died after handling three. The next feed began after the tenth.

## Cause

Without `--follow`, the feed saved its position once the pipe was empty. An empty pipe [says nothing](../what-cannot-be-told.md) of what was handled.

## Fix

`feed` saves a position only for output that it can make durable itself. Into a pipe or a socket, `--position-file` needs `--print-positions`. The code that watched the pipe is gone. Scripts that piped such a feed must write it to a file, or save the positions themselves.

## Test

`TestFeedSavesNoPositionForAPipesReader` in `cmd/driftproof`, and `TestNoPositionIsKeptForAPipeOrASocket` in `internal/cli`.
