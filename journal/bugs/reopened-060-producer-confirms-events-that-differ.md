# A reopened producer of 0.6.0 confirmed events that differed, at version 8

## Found by

An independent test of the unreleased [screening of earlier clients](../uncompared-repeats.md).

## How it showed

A Go program of 0.6.0 got a conflict for a large batch, and resumed its id. Another process published under that id again. The program's next five events were confirmed, and not stored.

## Cause

The door remembered the furthest number that a connection had sent under an id. It credited the failed producer's to its successor, and so took the successor for one that would compare its repeats.

## Fix

Every producer begins with a look-up, so the first publish after one sets that number anew.

## Cost

A running producer of 0.7 that asks a second time, before it has sent again as far as the inbox has come, is treated as one on a new connection, and can stop. It loses nothing.

## Test

`TestAnEarlierClientConfirmsRepeatsOnlyIfItWillCompareThem` in `internal/door`.
